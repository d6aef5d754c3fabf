//go:build slowbugs

package editor

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestAChosenTeamIsNotShownNotesThatWereKeptFromIt(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1406", "omar reads the note") {
		return
	}
	mara := inCells(t, 1).enrolling()
	omar := mara.hire("omar", true)
	mara.staff("Omar", "omar")
	s := mara.tip(0)
	mara.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "not for omar", "note": true})
	mara.restrict(s, "mara")
	mara.chooses(s, 1)
	mara.say(s, "tip")
	mara.awaits("omar has the tip", omar.canRead(s, "tip"))
	if omar.canRead(s, "not for omar")() {
		t.Error("omar reads the note")
	}
}
