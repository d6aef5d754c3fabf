package conversation

// What a conversation keeps for each editor: who may see it, and how far each has read. A step checks who is
// asking as it serves the request, so a restriction holds on every node from the moment that it is confirmed.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// maxReaders bounds the head. It has room for all the editors of a key list, and for twice as many who have left.
const maxReaders = 3 * 144

// ErrRestricted is [filing.ErrNotFound] to an editor.
var ErrRestricted = fmt.Errorf("%w, or restricted", filing.ErrNotFound)

// An Asker is who makes a request about a conversation, and what they were shown of it.
type Asker struct {
	ID     tipline.ID
	Editor string         `json:",omitempty"` // empty for the newsroom itself
	Shown  filing.Version `json:",omitzero"`
	Closed []uint16       `json:",omitempty"` // see [Closed]
}

// Check fails unless the box has the conversation, and the editor may see it.
func (h *Head) Check(a Asker) error {
	switch {
	case h.Stage == Absent, h.Stage == Claiming, h.ID != a.ID:
		return ErrAbsent
	case a.Editor != "" && !h.admits(a):
		return ErrRestricted
	case h.Stage == Deleting:
		return filing.ErrNotFound
	}
	return nil
}

// Check is [Head.Check], and has the step's further requests count as that editor's.
func (s *Step) Check(a Asker) error {
	s.asker = a
	return s.Head.Check(a)
}

// Shown returns the summary as editors are shown it, which counts only the documents that have not been deleted.
func (h *Head) Shown() Summary {
	s := h.Summary
	s.Count[tipline.Upload] = max(s.Count[tipline.Upload]-h.Shredded%shreddedFile, 0)
	return s
}

func listOf(editors []string) []string { return slices.Compact(slices.Sorted(slices.Values(editors))) }

// restrict takes the conversation away from an assignee who could no longer answer it.
func (s *Step) restrict(editors []string) {
	s.Editors = listOf(editors)
	if !s.Admits(s.Assignee) {
		s.Assignee = ""
	}
}

// markRead notes that an editor has seen so many entries, after which the source has sent at most so many more.
// Zero entries marks the conversation unread.
func (s *Step) markRead(editor string, entries, later int) {
	unread := s.Unread(editor)
	if entries == 0 {
		unread = max(unread, 1)
	} else {
		s.Seen = true
		unread = min(unread, max(later, 0))
	}
	delete(s.Read, editor)
	if unread < s.Arrived {
		s.Read = withCount(s.Read, editor, s.Arrived-unread)
	}
	if position := min(entries, s.Entries); position > s.FirstUnread(editor) {
		s.ReadTo = withCount(s.ReadTo, editor, position)
	}
}

// alert marks the conversation unread for an editor who has read it.
func (s *Step) alert(editor string) {
	if _, hasRead := s.Read[editor]; hasRead {
		s.markRead(editor, 0, 0)
	}
}

// alertColleagues alerts all but the author of a note. The assignee may have left, which no head can tell.
func (s *Step) alertColleagues(author string) {
	for _, editor := range slices.Sorted(maps.Keys(s.Read)) {
		if author != "" && editor != author {
			s.alert(editor)
		}
	}
}

// withCount sets an editor's count. If there are too many, the least makes way.
func withCount(counts map[string]int, editor string, count int) map[string]int {
	if counts == nil {
		counts = map[string]int{}
	}
	if _, known := counts[editor]; !known && len(counts) >= maxReaders {
		byCount := func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }
		delete(counts, slices.MinFunc(slices.Sorted(maps.Keys(counts)), byCount))
	}
	counts[editor] = count
	return counts
}
