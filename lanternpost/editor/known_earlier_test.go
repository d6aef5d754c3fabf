//go:build slowbugs

package editor

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/sealing"
)

func TestATipFollowsAChangeOfReadersThatTheSourceCouldNotOpen(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if known.Bug(t, "1401", "the reader who was shut out opens") {
			return
		}
		w, mara := sealed(t)
		lena := mara.hire("lena", true)
		omar := mara.hire("omar", true)
		s := w.tip(0, "tip")
		lena.reads(s, "tip")
		lena.restrict(s, "lena", "mara")
		mara.setsUnheard(s, lena.program.me, sealing.Editor, 0, mara, omar)
		time.Sleep(10 * retryAfter)
		s.Say("my name")
		time.Sleep(10 * retryAfter)
		if slices.Contains(lena.opens(s), "my name") {
			t.Error("the reader who was shut out opens the next tip")
		}
	})
}
