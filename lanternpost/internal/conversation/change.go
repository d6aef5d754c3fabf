package conversation

// A request may be served long after its editor has given it up, and has made another through any desk. No node can
// tell that by itself. So a request names what its editor was shown, and is held to that in the step that serves it.

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/lanternpost/filing"
)

func (h *Head) hasOutgrown(v filing.Version) bool { return v.Mark != 0 && v != h.Version() }

// outdate gives the conversation a version that it has never had.
func (s *Step) outdate() {
	now := s.stamp()
	if !now.After(s.Changed) {
		now = s.Changed.Add(time.Nanosecond)
	}
	s.Changed = now
}

// onlyReads reports that the change is no more than an editor's having looked.
func onlyReads(c filing.Change) bool {
	return c == filing.Change{Read: c.Read} && (c.Read == nil || *c.Read != 0)
}

// bringsBack reports that a change takes up a conversation that was set aside.
func bringsBack(c filing.Change) bool {
	if c.Spam != nil {
		return !*c.Spam
	}
	return c.Label != "" || c.Editors != nil || c.Assignee != nil && *c.Assignee != ""
}

// isMade reports that the conversation is as the change would leave it, so that a repeat needs no fresh version.
func (s *Step) isMade(c filing.Change, editor string) bool {
	switch {
	case c.Editors != nil && !slices.Equal(listOf(*c.Editors), s.Editors),
		c.Assignee != nil && *c.Assignee != s.Assignee,
		c.Spam != nil && *c.Spam != s.Spam,
		s.Aside && bringsBack(c),
		c.Label != "" && !slices.Contains(s.Labels, c.Label),
		slices.Contains(s.Labels, c.Unlabel):
		return false
	}
	return c.Read == nil || (*c.Read == 0) == (s.Unread(editor) > 0)
}

// undoes reports that a change could undo one that was made since its editor was shown the conversation. A mark
// as read can undo only that editor's own "Mark unread", or the news of an assignment to them.
func (s *Step) undoes(a Asker, c filing.Change) bool {
	if onlyReads(c) {
		return a.Shown.Mark != 0 && a.Shown.Changed < int64(s.Unmarked[a.Editor])
	}
	return s.hasOutgrown(a.Shown)
}

// Change edits how the conversation is filed.
func (s *Step) Change(a Asker, c filing.Change) error {
	return s.change(a, c, s.Entries-*cmp.Or(c.Read, &s.Entries))
}

// change is Change, given the most that the source can have sent after the entries that are read.
func (s *Step) change(a Asker, c filing.Change, later int) error {
	if err := s.Check(a); err != nil {
		return err
	}
	if s.undoes(a, c) && !s.isMade(c, a.Editor) {
		return filing.ErrChanged
	}
	audience := Summary{Editors: *cmp.Or(c.Editors, &s.Editors)}
	if c.Assignee != nil && *c.Assignee != "" && !audience.Admits(*c.Assignee) {
		return filing.ErrShutOut
	}
	refiled := s.Refiled || c.TakesOff(&s.Summary)
	if c.Label != "" && !slices.Contains(s.Labels, c.Label) {
		if len(s.Labels) == filing.MaxLabels && !slices.Contains(s.Labels, c.Unlabel) {
			return filing.ErrManyLabels
		}
		s.Labels = append(s.Labels, c.Label)
		slices.Sort(s.Labels)
	}
	s.Refiled = refiled
	s.Labels = slices.DeleteFunc(s.Labels, func(l string) bool { return l == c.Unlabel })
	var unmarked []string // the editors for whom this is news
	if c.Assignee != nil && *c.Assignee != s.Assignee {
		s.Assignee = *c.Assignee
		if s.Assignee != "" && a.Editor != "" && s.Assignee != a.Editor {
			s.alert(s.Assignee)
			unmarked = append(unmarked, s.Assignee)
		}
	}
	if c.Spam != nil {
		s.Spam = *c.Spam
	}
	if c.Editors != nil {
		s.restrict(*c.Editors)
	}
	if c.Read != nil {
		s.markRead(a.Editor, *c.Read, later)
	}
	if s.Aside && bringsBack(c) {
		s.Aside = false
		s.Seen = true // so that the next purge keeps it
	}
	if !onlyReads(c) { // even if all was so already, since a change to the contrary may be on its way
		s.outdate()
	}
	if c.Read != nil && *c.Read == 0 {
		unmarked = append(unmarked, a.Editor)
	}
	for _, editor := range unmarked {
		s.Unmarked = withCount(s.Unmarked, editor, int(s.Changed.UnixNano()))
	}
	s.recountShredded()
	s.dirty = true
	return nil
}
