//go:build slowbugs

package editor

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/rig"
)

func (w *world) restrictedTo(s *rig.Source, editors ...string) func() bool {
	return func() bool { return slices.Equal(must.Get(w.Rooms[0].Look(w.t.Context(), s.ID))(w.t).Editors, editors) }
}

func TestARestrictionThatWasChangedTwiceIsPutBack(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1012", "the restriction is not put back") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := w.tip(0, "tip")
	s.Close()
	restore := w.BackUp(0)
	mara.restrict(s, "mara")
	mara.restrict(s, "mara", "omar")
	omar.reads(s, "tip")
	restore()
	w.startDesk()
	w.settles("the restriction is not put back", w.restrictedTo(s, "mara", "omar"))
	if !t.Failed() {
		lena.reads(s, "404")
	}
}

func TestAHandOverOutlastsARestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1013", "the hand-over is undone") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := omar.sharedTip("omar")
	s.Close()
	restore := w.BackUp(0)
	omar.restrict(s, "omar", "lena")
	lena.reads(s, "tip", "go on")
	lena.restrict(s, "lena")
	omar.reads(s, "404")
	restore()
	w.startDesk()
	w.settles("the hand-over is undone", w.restrictedTo(s, "lena"))
}

func TestADocumentComesBackWithEachRestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1082", "the program calls a document deleted that the desk has") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	s.Close()
	first := w.BackUp(0)
	second := w.BackUp(0)
	first()
	w.startDesk()
	mara.reads(s, "tip", "ledger.txt")
	mara.call(204, "DELETE", path(s)+"/documents/1", nil)
	mara.lists("q=ledger")
	second()
	w.startDesk()
	w.settles("the program calls a document deleted that the desk has", func() bool {
		status, answer, _ := mara.try("GET", path(s), nil)
		return status == 200 && bytes.Contains(answer, []byte(`"deleted":true`)) == w.history(s)[1].Document.Deleted
	})
}
