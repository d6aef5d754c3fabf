package newsroom

// What a conversation keeps for each editor: who may see it, how far each has read, and who is
// answering. The conversation's owner checks who is asking in the same step that serves the
// request, so a restriction holds on every node from the moment that it is confirmed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/lanternpost"
)

const (
	// MaxEditors is the most that a conversation can be restricted to. It keeps the head small.
	MaxEditors = 16
	// maxReaders does too. To an editor who is dropped, the conversation is merely unread again.
	maxReaders = 100
	// answeringLasts is how long an editor counts as answering after saying so.
	answeringLasts = 10 * time.Second
)

var (
	// ErrManyEditors and ErrShutOut are refusals of [Newsroom.Change].
	ErrManyEditors = fmt.Errorf("a conversation can be restricted to %d editors at most: name fewer", MaxEditors)
	ErrShutOut     = errors.New("the conversation is restricted to other editors: add this one to them first")

	// errRestricted is ErrNotFound to a caller. It differs so that reach does not go on to look elsewhere.
	errRestricted = fmt.Errorf("%w, or restricted", ErrNotFound)
)

type editorKey struct{}

// As returns a context in which requests are an editor's. A conversation that is restricted to
// others then gives [ErrNotFound]. In any other context they are the newsroom's own, and reach all.
func As(ctx context.Context, editor string) context.Context {
	return context.WithValue(ctx, editorKey{}, editor)
}

func editorOf(ctx context.Context) string {
	editor, _ := ctx.Value(editorKey{}).(string)
	return editor
}

// Restricted reports that only some editors may see the conversation.
func (s *Summary) Restricted() bool { return len(s.Editors) > 0 }

// Admits reports whether an editor may see the conversation.
func (s *Summary) Admits(editor string) bool {
	return !s.Restricted() || slices.Contains(s.Editors, editor)
}

// Unread counts what the source has sent since an editor last looked.
func (s *Summary) Unread(editor string) int { return s.Arrived - s.Read[editor] }

// summary returns the head's as editors are shown it, which counts only the documents that have not been deleted.
func (h *head) summary() Summary {
	s := h.Summary
	s.Count[lanternpost.Upload] = max(s.Count[lanternpost.Upload]-h.Shredded, 0)
	return s
}

func listOf(editors []string) []string { return slices.Compact(slices.Sorted(slices.Values(editors))) }

// restrict takes the conversation away from an assignee who could no longer answer it.
func (s *Summary) restrict(editors []string) {
	s.Editors = listOf(editors)
	if !s.Admits(s.Assignee) {
		s.Assignee = ""
	}
}

// markRead notes that an editor has seen so many entries. Zero marks the conversation unread.
func (s *Summary) markRead(editor string, entries int) {
	unread := s.Unread(editor)
	if entries == 0 {
		unread = max(unread, 1)
	} else {
		s.Seen = true
		later := max(s.Entries-entries, 0) // what came after the editor looked stays unread
		unread = min(unread, later)
	}
	delete(s.Read, editor)
	if unread >= s.Arrived {
		return
	}
	if len(s.Read) >= maxReaders {
		byProgress := func(a, b string) int { return cmp.Compare(s.Read[a], s.Read[b]) }
		delete(s.Read, slices.MinFunc(slices.Collect(maps.Keys(s.Read)), byProgress))
	}
	if s.Read == nil {
		s.Read = map[string]int{}
	}
	s.Read[editor] = s.Arrived - unread
}

// NoteAnswering says that the context's editor is writing a reply. Others see that in their [View]
// for ten seconds, or until the reply is sent.
func (n *Newsroom) NoteAnswering(ctx context.Context, id lanternpost.ID) error {
	_, err := n.reach(ctx, id, callAnswering.to(ctx, n, about(ctx, id, none{})))
	return err
}

func (s *step) noteAnswering(a asking[none]) error {
	err := s.checkEditor(a.ID, a.Editor, a.Shown)
	if err == nil {
		s.n.drafts.note(s.ID, a.Editor)
	}
	return err
}

// drafts are the replies that editors are writing in this node's conversations. They are only in
// memory: after a takeover, the editors' pages say so again within seconds.
type drafts struct {
	mu    sync.Mutex
	until map[draft]time.Time
}

type draft struct {
	id     lanternpost.ID
	editor string
}

func (d *drafts) note(id lanternpost.ID, editor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.until, func(_ draft, until time.Time) bool { return now.After(until) })
	if d.until == nil {
		d.until = map[draft]time.Time{}
	}
	d.until[draft{id, editor}] = now.Add(answeringLasts)
}

func (d *drafts) end(id lanternpost.ID, editor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.until, draft{id, editor})
}

// others returns, in order, who is answering a conversation besides one editor.
func (d *drafts) others(id lanternpost.ID, editor string) (names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for other, until := range d.until {
		if other.id == id && other.editor != editor && time.Now().Before(until) {
			names = append(names, other.editor)
		}
	}
	slices.Sort(names)
	return names
}
