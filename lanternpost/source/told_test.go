package source

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited(t *testing.T) {
	virtual.Test(t, testADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited)
}

func testADeletedDocumentDoesNotComeAgainFromTheDeviceWhereItWaited(t *testing.T) {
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

// elsewhere returns to the conversation on a new device.
func (s sender) elsewhere() sender {
	s.Client = s.person.enter(s.t.TempDir(), Entrance{Return: true})
	return s
}

func TestEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
	virtual.Test(t, testEveryDeviceMissesADocumentThatWasDeclined)
}

func testEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.spam(true)
	s.upload(10)
	s.settle()
	if !must.Get(s.View(t.Context()))(t).Missing() {
		t.Fatal("the sender misses nothing")
	}
	if !must.Get(s.elsewhere().View(t.Context()))(t).Missing() {
		t.Error("the other device misses nothing")
	}
}

func TestAnUnrelatedDocumentMakesUpForNoneThatWasDeletedAsItArrived(t *testing.T) {
	virtual.Test(t, testAnUnrelatedDocumentMakesUpForNoneThatWasDeletedAsItArrived)
}

func testAnUnrelatedDocumentMakesUpForNoneThatWasDeletedAsItArrived(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(16 << 20)
	testnet.Eventually(t, "the document to be arriving", func() bool { return len(s.filed()) == 1 })
	must.Succeed(t, s.rig.Rooms[0].DeleteDocument(t.Context(), *s.id, 0))
	s.settle()
	other := s.elsewhere()
	uploadAs(t, other.Client, "menu", "soup")
	other.settle()
	other.want("A document, menu", ErrMissing)
	s.reconnect()
	s.want("proof, menu", ErrMissing)

	other.reconnect()
	must.Succeed(t, other.Cancel(t.Context(), must.Get(other.View(t.Context()))(t).Items[0].Key))
	other.settle()
	other.want("A document, menu", nil)
	s.reconnect()
	s.want("proof, menu", nil)
}

func TestADeviceIsToldOfRepliesThatAnotherFetchedUnderAWithheldHistory(t *testing.T) {
	virtual.Test(t, testADeviceIsToldOfRepliesThatAnotherFetchedUnderAWithheldHistory)
}

func testADeviceIsToldOfRepliesThatAnotherFetchedUnderAWithheldHistory(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.beginWithNoHistory(), r}
	first.settle()
	told := func(s sender) bool {
		return slices.ContainsFunc(must.Get(s.View(t.Context()))(t).Items, func(item Item) bool {
			return item.Notice && strings.Contains(item.Text, "used on another device")
		})
	}
	thief := first.elsewhere()
	first.reconnect()
	if told(first) {
		t.Error("it is told so, and nothing has been kept from it")
	}
	thief.reconnect()
	p.awaitSaved(r.Rooms[0], must.Get(r.Rooms[0].Send(t.Context(), *p.id, newsroom.Message{Text: []byte("at noon")}))(t))
	first.reconnect()
	if !told(first) || told(thief) || told(first.elsewhere()) {
		t.Errorf("the first device is told: %t, and the second: %t", told(first), told(thief))
	}
}
