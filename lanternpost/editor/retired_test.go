package editor

import (
	"slices"
	"testing"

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
