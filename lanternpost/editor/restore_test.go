package editor

import (
	"fmt"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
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

func TestANewLaptopAsksAgainIfARestoreBringsBackTheOldOnesRequest(t *testing.T) {
	virtual.Test(t, testANewLaptopAsksAgainIfARestoreBringsBackTheOldOnesRequest)
}

func testANewLaptopAsksAgainIfARestoreBringsBackTheOldOnesRequest(t *testing.T) {
	w, _ := sealed(t)
	asks := func(l *laptop) {
		t.Helper()
		w.awaits("its request", func() bool {
			l.try("GET", "/api/keys", nil)
			store := must.Get(w.Rooms[0].KeyStore(t.Context()))(t)
			return slices.ContainsFunc(store.Applicants, func(a filing.Applicant) bool { return a.Identity == l.program.me.Identity() })
		})
	}
	old := w.laptop("omar").join()
	asks(old)
	old.stop()
	restore := w.EndLog(0)
	fresh := w.laptop("omar").join()
	asks(fresh)
	restore()
	w.startDesk()
	fresh.join() // its account had been set up again
	asks(fresh)
}
