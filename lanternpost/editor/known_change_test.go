//go:build slowbugs

package editor

import (
	"context"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

// noChanges fails every change of filing, as a desk does that has just been cut off.
type noChanges struct{ Desks }

func (noChanges) Change(context.Context, screens.Change) error { return errSilent }

func TestAChangeThatFailsLeavesTheReaders(t *testing.T) {
	virtual.Test(t, testAChangeThatFailsLeavesTheReaders)
}

func testAChangeThatFailsLeavesTheReaders(t *testing.T) {
	if known.Bug(t, "1016", "the readers have changed") {
		return
	}
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	mara.restartWith(noChanges{mara.desks.Desks})
	mara.reads(s, "tip")
	status, _, _ := mara.try("PATCH", path(s)+"?version="+mara.version(s), object{"editors": []string{"mara"}, "label": "harbour"})
	if status != 204 && len(mara.history(s)) > 1 {
		t.Errorf("the answer is a %d, and the readers have changed", status)
	}
}
