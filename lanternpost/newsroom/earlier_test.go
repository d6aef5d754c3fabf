package newsroom

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
)

func TestNoOwnerIsAskedToTakeAwayUnderANameThatLeavesNoMemo(t *testing.T) {
	virtual.Test(t, testNoOwnerIsAskedToTakeAwayUnderANameThatLeavesNoMemo)
}

func testNoOwnerIsAskedToTakeAwayUnderANameThatLeavesNoMemo(t *testing.T) {
	r, _ := startArchivingRoom(t)
	var secret lanternpost.Secret
	id := r.tip(secret).ID()
	for _, earlier := range []order[none]{"newsroom.shred/2", "newsroom.change/2"} {
		earlier.always(r.Newsroom, func(*step, none) { t.Errorf("it is asked by %s, which an earlier release serves", earlier) })
	}
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	if err := r.DeleteDocument(r.ctx, id, 0); err == nil {
		t.Error("a message is deleted as a document")
	}
}
