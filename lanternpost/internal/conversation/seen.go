package conversation

import (
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// ChangeSeen is [Step.Change], held to what its maker saw, if it names that.
func (s *Step) ChangeSeen(a Asker, c filing.Change, seen filing.Seen) error {
	if seen.IsZero() {
		return s.Change(a, c)
	}
	if err := s.Check(a); err != nil {
		return err
	}
	now := s.AllSeen()
	if c.NeedsAllSeen(s.Editors) && seen != now && !s.isMade(c, a.Editor) {
		return filing.ErrChanged
	}
	if c.Read != nil && *c.Read > 0 && *c.Read == seen.Entries {
		if seen.Restore != now.Restore {
			return filing.ErrChanged
		}
		later := now.Arrived - seen.Arrived
		if later == 0 && s.mayHaveNoteFor(a.Editor, seen.Entries) {
			later = 1
		}
		return s.change(a, c, later)
	}
	return s.Change(a, c)
}

// mayHaveNoteFor reports that a colleague of an editor's has added a note at or after a position, or that the spool cannot tell.
func (s *Step) mayHaveNoteFor(editor string, position int) bool {
	if position >= s.Entries || s.Count[tipline.Note] == 0 {
		return false
	}
	for _, r := range s.unfoldedFrom(position) {
		if r.Kind == tipline.Note && r.Author != editor && r.Author != ownAuthor {
			return true
		}
	}
	return position < s.Folded()
}

// DeleteSeen is [Step.Delete], if the conversation is just as the deletion's maker saw it.
func (s *Step) DeleteSeen(a Asker, d Deletion, seen filing.Seen) error {
	if s.Check(a) != nil {
		return s.Delete(a, d) // which takes a repeat, and refuses the rest
	}
	if err := s.catchUp(); err != nil {
		return err
	}
	if seen != s.AllSeen() {
		return filing.ErrChanged
	}
	return s.Delete(a, d)
}

// DeleteDocumentSeen is [Step.DeleteDocument], unless a restore may have given the position to another document since its maker looked.
func (s *Step) DeleteDocumentSeen(a Asker, position int, seen filing.Seen) error {
	if s.Check(a) == nil && !seen.IsZero() && seen.Restore != s.AllSeen().Restore {
		return filing.ErrChanged
	}
	return s.DeleteDocument(a, position)
}
