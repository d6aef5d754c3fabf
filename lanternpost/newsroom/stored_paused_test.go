package newsroom_test

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// inTheClear reports whether a text can be read in a conversation's records, with the node's keys alone.
func inTheClear(t *testing.T, r *rig.Rig, s *rig.Source, text string) bool {
	for record, err := range r.Rooms[0].Node().Records(t.Context(), s.Box(), "") {
		must.Succeed(t, err)
		if bytes.Contains(record.Value, []byte(text)) {
			return true
		}
	}
	return false
}

// turnSealingOn also seals what is stored.
func turnSealingOn(t *testing.T, r *rig.Rig) {
	r.SealMessages(true).Publish(map[uint16][]string{0: {"ana"}})
	watch(t, r.Rooms[0])
	awaitSealable(t, r.Rooms[0])
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Failed != nil || done.Sealed+done.Waiting == 0 {
		t.Fatalf("sealing has done %+v", done)
	}
}

// The device that was sending it may never come back.
func TestSealingWhatIsStoredDoesNotWaitForAPausedDocument(t *testing.T) {
	virtual.Test(t, testSealingWhatIsStoredDoesNotWaitForAPausedDocument)
}

func testSealingWhatIsStoredDoesNotWaitForAPausedDocument(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	room := r.Rooms[0]
	s := r.Begin()
	s.Say("the harbour")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	must.Get(room.Send(t.Context(), s.ID, newsroom.Message{Text: []byte("on Friday")}))(t)
	content := upload(t, s, 24*format.PartSize)
	testnet.Eventually(t, "a part is saved", func() bool {
		d := document(t, room, s.ID, 0).Document
		return d != nil && d.Saved > 0
	})
	s.Close()
	other := must.Get(comeBack(t, r, s))(t)
	head := func() conversation.Head {
		return must.Get(conversation.DecodeHead(must.Get(room.Node().Record(t.Context(), s.Box(), conversation.HeadKey))(t)))(t)
	}
	testnet.Eventually(t, "another device has saved the history", func() bool { return !head().Owed })
	other.Close()

	turnSealingOn(t, r)
	room = r.Rooms[0] // it has restarted
	wantSealed := func() {
		t.Helper()
		for _, text := range []string{"the harbour", "on Friday", "minutes.pdf"} {
			if inTheClear(t, r, s, text) {
				t.Errorf("the desk can read %q", text)
			}
		}
	}
	wantSealed()
	if d := document(t, room, s.ID, 0).Document; !d.Paused || head().PlainEnd != 0 {
		t.Fatalf("sealing waits at %d, and the newsroom has %+v", head().PlainEnd, d)
	}

	s.Resume()
	testnet.Eventually(t, "the session's end", func() bool { return s.Session().Err() != nil })
	must.Succeed(t, s.Reconnect(t.Context()))
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	download(t, room, s.ID, 0, content)
	wantSealed()
}
