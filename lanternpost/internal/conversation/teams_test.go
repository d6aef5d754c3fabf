package conversation

import (
	"slices"
	"testing"
)

func TestATeamOfWhichANodeHasNotHeardIsClosed(t *testing.T) {
	for _, own := range [][]uint16{nil, {0}, {0, 1}, {0, 2, 5}} {
		for team := range uint16(9) {
			h := Head{Summary: Summary{Teams: []uint16{team}}, Stage: Live}
			err := h.Check(Asker{Editor: "ana", Closed: AllBut(own)})
			if (err == nil) != (team == 0 || slices.Contains(own, team)) {
				t.Errorf("a member of %v gets %v for a conversation of team %d", own, err, team)
			}
		}
	}
}
