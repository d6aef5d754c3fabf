//go:build slowbugs

package source

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited(t *testing.T) {
	virtual.Test(t, testADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited)
}

func testADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited(t *testing.T) {
	if known.Bug(t, "1602", "the deleted document has come again") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	sendElsewhereWhatWaits(first)
	first.shred(0)
	first.reconnect()
	if first.wholeDocuments() > 0 {
		t.Error("the deleted document has come again")
	}
}

func TestADocumentFromTwoDevicesArrivesOnceThoughTheHistoryIsWithheld(t *testing.T) {
	virtual.Test(t, testADocumentFromTwoDevicesArrivesOnceThoughTheHistoryIsWithheld)
}

func testADocumentFromTwoDevicesArrivesOnceThoughTheHistoryIsWithheld(t *testing.T) {
	if known.Bug(t, "K24", "the newsroom has it 2 times") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.beginWithNoHistory(), r}
	sendElsewhereWhatWaits(first)
	first.reconnect()
	if count := first.wholeDocuments(); count != 1 {
		t.Errorf("the newsroom has it %d times", count)
	}
}

// sendElsewhereWhatWaits ends a device's session before its document has arrived, and has another device send that file.
func sendElsewhereWhatWaits(first sender) {
	strand(first.t, first.rig, first.Client)
	second := first.elsewhere()
	must.Get(second.current().conversation.Upload(first.t.Context(), "", "proof", strings.NewReader("the only copy")))(first.t)
	second.settle()
}

func (s sender) wholeDocuments() (count int) {
	for _, e := range must.Get(s.rig.Rooms[0].History(s.t.Context(), *s.id))(s.t) {
		if d := e.Document; d != nil && d.Verdict == lanternpost.Verified && !d.Deleted {
			count++
		}
	}
	return count
}
