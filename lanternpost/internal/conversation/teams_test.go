package conversation

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/lanternpost/internal/format"
)

func TestATeamOfWhichANodeHasNotHeardIsClosed(t *testing.T) {
	for _, own := range [][]uint16{nil, {0}, {0, 1}, {0, 2, 5}, {0, 6}} {
		for team := range uint16(9) {
			h := Head{Summary: Summary{Teams: []uint16{team}}, Stage: Live}
			err := h.Check(Asker{Editor: "ana", Closed: AllBut(own)})
			if (err == nil) != (team == 0 || slices.Contains(own, team)) {
				t.Errorf("a member of %v gets %v for a conversation of team %d", own, err, team)
			}
		}
	}
}

func TestAChoiceOfTeamLiftsOnlyASpamMarkFromBeforeIt(t *testing.T) {
	body := append([]byte{0, 1, 1}, make([]byte, format.SaltSize)...) // no wrap, a team, and the salt
	tip := format.Entry{Kind: format.Message, Format: format.Sealed, Body: body}
	s := &Step{Head: Head{Summary: Summary{Spam: true}, Stage: Live}, world: World{Now: time.Now}}
	s.noteSealed(tip)
	if s.Spam {
		t.Error("an outsider's mark stands")
	}
	s.Spam = true
	s.noteSealed(tip)
	if !s.Spam {
		t.Error("the source has lifted a member's mark")
	}
}
