//go:build slowbugs

package editor

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
)

func TestTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction(t *testing.T) {
	virtual.Test(t, testTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction)
}

func testTheSafeGivesAnEditorWhatCameUnderTheirSilentRestriction(t *testing.T) {
	if known.Bug(t, "1024", "the safe withholds the editor's own conversation") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	lost := mara.hire("omar", true)
	s := w.tip(0, "tip")
	lost.reads(s, "tip")
	lost.restrict(s, "omar")
	omar := mara.hire("omar", true)
	w.awaits("the source seals to the safe alone", func() bool { return s.Status(t.Context()).Readers.OnlyRecovery })
	w.say(s, "my name")
	omar.reads(s, "tip", "no_key")
	if len(omar.recover(false).Withheld) > 0 {
		t.Fatal("the safe withholds the editor's own conversation")
	}
	omar.reads(s, "tip", "my name")
}
