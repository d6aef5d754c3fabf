package editor

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestAnEarlierFolderSharesWhatComesLate(t *testing.T) {
	if known.Bug(t, "2032", "a reader cannot open it") {
		return
	}
	virtual.Test(t, testAnEarlierFolderSharesWhatComesLate)
}

func testAnEarlierFolderSharesWhatComesLate(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := w.tip(0, "tip")
	mara.restrict(s, "mara")
	late := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, Messages: []filing.Message{{ID: "late", Text: []byte("late")}}}}
	must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
		return late.seal(&mara.program.keyring.Load().Trust, mara.program.me, c.thread)
	}))
	mara.restrict(s, "mara", "omar")
	mara.reads(s, "tip")
	must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
		for i := range c.items { // a folder of version 1 has none of these
			c.items[i].Serial = 0
			c.items[i].Under = sealing.Name{}
			c.items[i].Team = 0
		}
		return nil
	}))
	must.Succeed(t, mara.program.submitAll(mara.context(), late.Submission))
	mara.reads(s, "tip", "late")
	time.Sleep(10 * retryAfter)
	if !slices.Contains(omar.opens(s), "late") {
		t.Error("a reader cannot open it")
	}
}
