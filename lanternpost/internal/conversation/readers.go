package conversation

import (
	"errors"

	"example.org/wick/lanternpost/filing"
)

// errHalfMade is no refusal, and so undoes its step.
var errHalfMade = errors.New("the entries of a change of readers do not go together")

// ChangeSigned is [Step.ChangeSeen] for a change that has [filing.Change.Signed]. It makes all of that, or nothing.
func (s *Step) ChangeSigned(a Asker, c filing.Change, seen filing.Seen) error {
	if err := s.Check(a); err != nil {
		return err
	}
	s.needKey()
	for _, m := range *c.Signed {
		earlier, err := s.findMessage(m, s.markOf(m))
		if err != nil || earlier >= 0 { // a repeat
			return err
		}
	}
	switch {
	case s.AwaitsFirstEntry():
		return filing.ErrTooSoon
	case s.hasOutgrown(a.Shown):
		return filing.ErrChanged
	}
	if err := s.ChangeSeen(a, c, seen); err != nil {
		return err
	}
	s.asker.Shown = s.Version()
	for _, m := range *c.Signed {
		if _, err := s.Accept(m); err != nil {
			return errHalfMade
		}
	}
	return nil
}
