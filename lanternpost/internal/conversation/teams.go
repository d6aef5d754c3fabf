package conversation

import (
	"math"
	"slices"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/readers"
)

// Closed is how a request says which teams its editor is in: it lists the others, in order. A last number of
// andAllAbove stands for every team above the one before it, and so for those of which the asking node has not heard.
type Closed []uint16

const andAllAbove = math.MaxUint16

// AllBut closes every team but some, and that of all editors.
func AllBut(teams []uint16) (closed Closed) {
	var last uint16
	for _, team := range teams {
		last = max(last, team)
	}
	for below := range last {
		if team := below + 1; !slices.Contains(teams, team) {
			closed = append(closed, team)
		}
	}
	return append(closed, last+1, andAllAbove)
}

// Leaves returns those of some teams that are not closed.
func (c Closed) Leaves(teams []uint16) []uint16 {
	return slices.DeleteFunc(slices.Clone(teams), func(team uint16) bool {
		n := len(c)
		return slices.Contains(c, team) || n > 1 && c[n-1] == andAllAbove && team > c[n-2]
	})
}

// HandOver gives a stranded conversation to the asker alone, if it is still as it was shown. Its team is not changed
// for an heir who is a member. Any other holds it as one of all editors, as the safe will then have it too.
func (s *Step) HandOver(heir Asker) error {
	if err := s.Check(Asker{ID: heir.ID}); err != nil {
		return err
	}
	if slices.Equal(s.Editors, []string{heir.Editor}) && s.admits(heir) { // a repeat
		return nil
	}
	if heir.Shown != s.Version() {
		return filing.ErrChanged
	}
	s.restrict([]string{heir.Editor})
	if !s.admits(heir) {
		s.Teams = slices.Insert(s.Teams, 0, readers.AllEditors)
	}
	s.outdate()
	s.dirty = true
	return nil
}

func (h *Head) admits(a Asker) bool { return h.OpenTo(a.Editor, Closed(a.Closed).Leaves(h.Teams)) }
