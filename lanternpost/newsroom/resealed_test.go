package newsroom_test

import (
	"errors"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestWhatWasTakenAwayStaysAwayHoweverOftenItsConversationWasSealed(t *testing.T) {
	virtual.Test(t, testWhatWasTakenAwayStaysAwayHoweverOftenItsConversationWasSealed)
}

func testWhatWasTakenAwayStaysAwayHoweverOftenItsConversationWasSealed(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources := tips(t, r, 2)
	room := r.Rooms[0]
	for _, s := range sources {
		s.Close()
		reply(t, room, s.ID, "it waits")
	}
	r.SealMessages(true).Publish(map[uint16][]string{0: {"ana"}})
	room = r.Rooms[0]
	awaitSealable(t, room)
	for range 4 {
		if done := must.Get(room.SealStored(ctx))(t); done.Waiting != 2 {
			t.Fatalf("it has done %+v", done)
		}
	}
	editors := []string{"ana", "beatrix"}
	must.Succeed(t, errors.Join(room.Change(ctx, sources[0].ID, newsroom.Change{Editors: &editors}), room.Delete(ctx, sources[1].ID)))

	r.Recover(0)
	if got := must.Get(r.Rooms[0].Look(ctx, sources[0].ID))(t).Editors; !slices.Equal(got, editors) {
		t.Errorf("the restricted one is kept to %q", got)
	}
	if _, err := r.Rooms[0].Look(ctx, sources[1].ID); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("the deleted one gives %v", err)
	}
}
