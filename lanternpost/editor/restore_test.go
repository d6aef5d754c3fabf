package editor

import (
	"fmt"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
)

func (w *world) wantRestrictedTo(s *rig.Source, editors ...string) {
	if got := must.Get(w.Rooms[0].Look(w.t.Context(), s.ID))(w.t).Editors; !slices.Equal(got, editors) {
		w.t.Errorf("it is restricted to %q, want %q", got, editors)
	}
}

// awaitAudiences waits until the desk has so many signed entries that say who may read.
func (w *world) awaitAudiences(s *rig.Source, count int) {
	w.until(fmt.Sprint(count), func() string {
		return fmt.Sprint(len(slices.DeleteFunc(w.history(s), func(e lanternpost.Entry) bool { return e.Kind != lanternpost.Audience })))
	})
}

func TestARestrictionThatWasChangedTwiceIsPutBack(t *testing.T) {
	virtual.Test(t, testARestrictionThatWasChangedTwiceIsPutBack)
}

func testARestrictionThatWasChangedTwiceIsPutBack(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := w.tip(0, "tip")
	s.Close()
	restore := w.EndLog(0)
	mara.restrict(s, "mara")
	mara.restrict(s, "mara", "omar")
	omar.reads(s, "tip")
	restore()
	w.startDesk()
	lena.reads(s, "404")
	w.awaitAudiences(s, 2)
	w.wantRestrictedTo(s, "mara", "omar")
}

func TestAHandOverOutlastsARestore(t *testing.T) {
	virtual.Test(t, testAHandOverOutlastsARestore)
}

func testAHandOverOutlastsARestore(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := omar.sharedTip("omar")
	s.Close()
	omar.restrict(s, "omar", "lena")
	lena.reads(s, "tip", "go on")
	lena.restrict(s, "lena")
	omar.reads(s, "404")
	w.Recover(0)
	w.startDesk()
	omar.reads(s, "404")
	w.awaitAudiences(s, 3)
	w.wantRestrictedTo(s, "lena")
	lena.reads(s, "tip", "go on")
}
