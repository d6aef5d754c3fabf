package newsroom_test

import (
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// voidAfterReading has a source void its codename, once every reply has been shown to it on some device.
func voidAfterReading(t *testing.T, s *rig.Source) {
	var last lanternpost.Entry
	for _, e := range must.Get(s.History(t.Context()))(t) {
		if e.Kind == lanternpost.FromEditor {
			last = e
		}
	}
	must.Succeed(t, s.VoidAfter(testservice.Context(t), last.EntryID))
}

func wantNoneUnseen(t *testing.T, room *newsroom.Newsroom, id lanternpost.ID) {
	t.Helper()
	testnet.Eventually(t, "editors see the voiding", func() bool {
		v, err := room.Look(t.Context(), id)
		return err == nil && v.Void
	})
	for _, e := range must.Get(room.History(t.Context(), id))(t) {
		if e.Kind == lanternpost.FromEditor && (e.Unseen || e.Delivery == wick.DeliveryFailed) {
			t.Errorf("entry %d was read, and is called not seen", e.Position)
		}
	}
}

func TestAReplyThatWasReadStaysSeenAfterARestore(t *testing.T) {
	virtual.Test(t, testAReplyThatWasReadStaysSeenAfterARestore)
}

func testAReplyThatWasReadStaysSeenAfterARestore(t *testing.T) {
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	s, _ := replyAndBackUp(t, r)
	voidAfterReading(t, s)
	s.Close()
	r.Recover(0)
	wantNoneUnseen(t, r.Rooms[0], s.ID)
}

func TestAReplyThatWasReadStaysSeenIfAnotherDeviceVoids(t *testing.T) {
	virtual.Test(t, testAReplyThatWasReadStaysSeenIfAnotherDeviceVoids)
}

func testAReplyThatWasReadStaysSeenIfAnotherDeviceVoids(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	room := r.Rooms[0]
	ctx := testservice.Context(t)
	first := r.Begin()
	reply(t, room, first.ID, "one")
	agree(t, room, first, nil, []string{"one"})
	shown := must.Get(first.History(ctx))(t)[0]
	must.Succeed(t, first.WithholdHistory(ctx))
	first.Close()
	second := must.Get(comeBack(t, r, first))(t)
	reply(t, room, first.ID, "two")
	testnet.Eventually(t, "the second device has it", func() bool { return must.Get(room.Look(ctx, first.ID))(t).Delivery(1) == wick.DeliverySaved })
	second.Close()
	must.Succeed(t, must.Get(comeBack(t, r, first))(t).VoidAfter(ctx, shown.EntryID)) // as the first device does
	wantNoneUnseen(t, room, first.ID)
}

func TestAReplyThatWasReadStaysSeenOnceWhatIsStoredIsSealed(t *testing.T) {
	virtual.Test(t, testAReplyThatWasReadStaysSeenOnceWhatIsStoredIsSealed)
}

func testAReplyThatWasReadStaysSeenOnceWhatIsStoredIsSealed(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	reply(t, r.Rooms[0], s.ID, "one")
	agree(t, r.Rooms[0], s, nil, []string{"one"})
	r.SealMessages(true).Publish(map[uint16][]string{0: {"ana"}})
	awaitSealable(t, r.Rooms[0])
	testnet.Eventually(t, "all is sealed", func() bool {
		done := must.Get(r.Rooms[0].SealStored(t.Context()))(t)
		return done.Failed == nil && done.Waiting == 0
	})
	voidAfterReading(t, s)
	wantNoneUnseen(t, r.Rooms[0], s.ID)
}

// The newsroom cannot tell a device that was away from one that showed a reply, and was cut off before it said so.
func TestAReplyThatAnEarlierSessionCarriedMayHaveBeenSeen(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		first := r.Begin()
		first.Close()
		reply(t, r.Rooms[0], first.ID, "meet me at noon")
		must.Succeed(t, must.Get(comeBack(t, r, first))(t).VoidAfter(testservice.Context(t), 0))
		wantNoneUnseen(t, r.Rooms[0], first.ID)
	})
}

func TestAfterAVoidingElsewhereNothingIsCalledUndelivered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := testservice.Context(t)
		r := rig.Start(t, 1, 0, newsroom.Config{})
		first := r.Begin()
		first.Say("acknowledged")
		must.Succeed(t, first.WaitSent(ctx))
		first.Say("on its way")
		first.Close()
		must.Succeed(t, must.Get(comeBack(t, r, first))(t).Void(ctx))
		first.Resume()
		testnet.Eventually(t, "the session ends", func() bool { return first.Session().Err() != nil })
		must.Succeed(t, first.Reconnect(ctx))
		first.WaitReady(ctx)
		if h := must.Get(first.History(ctx))(t); h[0].Standing != lanternpost.Unconfirmed || h[1].Standing != lanternpost.Uncertain {
			t.Errorf("it has %+v", h)
		}
	})
}
