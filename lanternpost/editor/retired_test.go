package editor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

func TestListsNameAWronglyRetiredCellThatIsDown(t *testing.T) {
	virtual.Test(t, testListsNameAWronglyRetiredCellThatIsDown)
}

func testListsNameAWronglyRetiredCellThatIsDown(t *testing.T) {
	w := inCells(t, 2)
	mara := w.enrolling()
	w.Forget(1)
	w.startDesk()
	w.Stop(1)
	w.awaits("the cell counts as lost", func() bool { return len(w.Rooms[0].Node().CellList().Lost) > 0 })
	ctx := mara.context()
	for name, silent := range map[string]filing.Silence{
		"the inbox":     must.Get(mara.program.List(ctx, screens.ListRequest{Limit: 10}))(t).Silent,
		"the audit log": must.Get(mara.program.Audit(ctx, screens.AuditQuery{}))(t).Silent,
	} {
		if !slices.Equal(silent, filing.Silence{1}) {
			t.Errorf("%s says that it leaves out the cells %d", name, silent)
		}
	}
}

func TestNothingPassesOverAWronglyRetiredCellThatIsDown(t *testing.T) {
	virtual.Test(t, testNothingPassesOverAWronglyRetiredCellThatIsDown)
}

func testNothingPassesOverAWronglyRetiredCellThatIsDown(t *testing.T) {
	w := inCells(t, 2)
	mara := w.enrolling()
	there := w.BeginIn(1)
	w.Forget(1)
	w.startDesk()
	w.Stop(1)
	w.awaits("the cell counts as lost", func() bool { return len(w.Rooms[0].Node().CellList().Lost) > 0 })
	ctx := mara.context()
	if silent := must.Get(w.Rooms[0].ChangesNow(t.Context(), ""))(t).Silent; !slices.Equal(silent, []int{1}) {
		t.Errorf("the feed of changes says that it leaves out the cells %d", silent)
	}
	window := screens.Window{Since: time.Now().Add(-time.Minute), Until: time.Now().Add(time.Hour)}
	_, looked := mara.program.Look(ctx, screens.Looking{Target: screens.Target{ID: there.ID}})
	_, surveyed := mara.program.Survey(ctx, window)
	_, purged := mara.program.Purge(ctx, screens.Purge{Window: window})
	handed := mara.handOver("omar", "mara")
	for name, err := range map[string]error{"a request for its conversation": looked, "a survey": surveyed, "a purge": purged, "a hand-over": handed} {
		if err == nil || !strings.Contains(err.Error(), "needs cell 1") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
