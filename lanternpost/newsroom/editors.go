package newsroom

// This file says which editor is asking, and who is answering.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/lanternpost/tipline"
)

// answeringLasts is how long an editor counts as answering after saying so.
const answeringLasts = 10 * time.Second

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

// NoteAnswering says that the context's editor is writing a reply. Others see that in their [View]
// for ten seconds, or until the reply is sent.
func (n *Newsroom) NoteAnswering(ctx context.Context, id tipline.ID) error {
	_, err := n.reach(ctx, id, callAnswering.to(ctx, n, about(ctx, n, id, none{})))
	return err
}

func (n *Newsroom) noteAnswering(s *step, a asking[none]) error {
	err := s.Check(a.Asker)
	if err == nil {
		n.drafts.note(s.ID, a.Editor)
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
	id     tipline.ID
	editor string
}

func (d *drafts) note(id tipline.ID, editor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.until, func(_ draft, until time.Time) bool { return now.After(until) })
	if d.until == nil {
		d.until = map[draft]time.Time{}
	}
	d.until[draft{id, editor}] = now.Add(answeringLasts)
}

func (d *drafts) end(id tipline.ID, editor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.until, draft{id, editor})
}

// others returns, in order, who is answering a conversation besides one editor.
func (d *drafts) others(id tipline.ID, editor string) (names []string) {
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
