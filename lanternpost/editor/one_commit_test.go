package editor

import (
	"context"
	"fmt"
	"testing"

	"example.org/wick/internal/rigs/must"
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
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	mara.restartWith(noChanges{mara.desks.Desks})
	mara.reads(s, "tip")
	status, _, _ := mara.try("PATCH", path(s)+"?version="+mara.version(s), object{"editors": []string{"mara"}, "label": "harbour"})
	if status != 204 && len(mara.history(s)) > 1 {
		t.Errorf("the answer is a %d, and the readers have changed", status)
	}
}

// repeatedChanges makes each change twice, as a program does when one desk's answer is lost and it asks the next.
type repeatedChanges struct{ Desks }

func (r repeatedChanges) Change(ctx context.Context, c screens.Change) error {
	if err := r.Desks.Change(ctx, c); err != nil {
		return err
	}
	return r.Desks.Change(ctx, c)
}

func TestAChangeOfReadersAndTheRestAreMadeOnce(t *testing.T) {
	virtual.Test(t, testAChangeOfReadersAndTheRestAreMadeOnce)
}

func testAChangeOfReadersAndTheRestAreMadeOnce(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "one", "two")
	mara.restartWith(repeatedChanges{mara.desks.Desks})
	mara.reads(s, "one", "two")
	change := object{"editors": []string{"mara"}, "label": "harbour", "assignee": "mara", "read": true, "length": 1, "spam": true}
	mara.call(204, "PATCH", path(s)+"?version="+mara.version(s), change)
	view := must.Get(mara.Rooms[0].Look(t.Context(), s.ID))(t)
	const want = "[mara] [harbour] mara true, 1 unread, 2 unshown"
	if got := fmt.Sprintf("%v %v %s %t, %d unread, %d unshown", view.Editors, view.Labels, view.Assignee, view.Spam, view.Unread("mara"), view.Unshown); got != want {
		t.Errorf("it is %s, and not %s", got, want)
	}
}

func TestAFirstRestrictionGivesANewcomerWhatCameBefore(t *testing.T) {
	virtual.Test(t, testAFirstRestrictionGivesANewcomerWhatCameBefore)
}

func testAFirstRestrictionGivesANewcomerWhatCameBefore(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	other := mara.tip(0, "another tip")
	nina := mara.hire("nina", false)
	nina.reads(s, "no_key")
	mara.restrict(s, "mara", "nina")
	nina.reads(s, "tip")
	nina.reads(other, "no_key")
}
