package source

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// elsewhere returns to the conversation on a new device.
func (s sender) elsewhere() sender {
	s.Client = s.person.enter(s.t.TempDir(), Entrance{Return: true})
	return s
}

func TestAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1037", "the waiting document has vanished") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	first.Lock()
	second := first.elsewhere()
	uploadAs(t, second.Client, "invoice", "the same bytes")
	second.settle()
	second.Lock()

	r.Stop(0) // so that the first has yet to hear that its session has ended
	first.Client = p.unlock(first.dir)
	uploadAs(t, first.Client, "as filed", "the same bytes")
	r.Restart(0)
	first.reconnect()
	if got := p.sees(first.Client); !strings.Contains(got, "as filed") || len(first.filed()) != 2 {
		t.Errorf("the waiting document has vanished: the source sees %q, and the newsroom has %d", got, len(first.filed()))
	}
}

func TestEveryDeviceMissesADocumentThatWasDeletedAsItArrived(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1087", "the other device misses nothing") {
		return
	}
	s := newSender(t, newsroom.Config{})
	awaitSendings := func(count int) {
		testnet.Eventually(t, "the document to be arriving", func() bool { return len(s.filed()) == count })
	}
	s.upload(16 << 20) // which takes minutes
	awaitSendings(1)
	other := s.elsewhere()
	awaitEnd(t, s.Client)
	must.Succeed(t, s.Reconnect(t.Context()))
	awaitSendings(2)
	must.Succeed(t, s.rig.Rooms[0].DeleteDocument(t.Context(), *s.id, s.filed()[1].Position))
	s.settle()
	if !must.Get(s.View(t.Context()))(t).Missing() {
		t.Fatal("the sender misses nothing")
	}
	other.reconnect()
	if !must.Get(other.View(t.Context()))(t).Missing() {
		t.Error("the other device misses nothing")
	}
}

func TestEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K29", "the other device misses nothing") {
		return
	}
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
