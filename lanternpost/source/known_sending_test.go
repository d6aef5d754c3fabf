package source

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

// elsewhere returns to the conversation on a new device.
func (s sender) elsewhere() sender {
	s.Client = s.person.enter(s.t.TempDir(), Entrance{Return: true})
	return s
}

func TestEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
	virtual.Test(t, testEveryDeviceMissesADocumentThatWasDeclined)
}

func testEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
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
