package editor

import (
	"testing"

	"example.org/wick/internal/rigs/virtual"
)

func TestTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction(t *testing.T) {
	virtual.Test(t, testTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction)
}

func testTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	s := w.tip(0, "tip")
	lost.reads(s, "tip")
	lost.restrict(s, "omar")
	lost.stop()
	s = w.returns(s, 1) // and so hears of the restriction
	w.say(s, "my name")
	omar := mara.hire("omar", true)
	omar.reads(s, "tip", "no_key")
	if len(omar.recover(false).Withheld) > 0 {
		t.Fatal("the safe withholds the editor's own conversation")
	}
	omar.reads(s, "tip", "my name")
}
