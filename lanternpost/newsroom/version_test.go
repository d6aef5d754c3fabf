package newsroom_test

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestDuringAnUpgradeAVersionIsCheckedWithoutTheOwnersHelp(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := testservice.Context(t)
	room := r.Rooms[0]
	id := r.Begin().ID
	version := must.Get(room.Look(ctx, id))(t).Version()
	must.Succeed(t, room.CheckShownDuringAnUpgrade(ctx, id))
	must.Succeed(t, room.CheckShownDuringAnUpgrade(newsroom.Shown(ctx, version), id))
	version.Mark--
	if err := room.CheckShownDuringAnUpgrade(newsroom.Shown(ctx, version), id); !errors.Is(err, newsroom.ErrChanged) {
		t.Errorf("another's version gives %v", err)
	}
}

// The act stands for an owner that knows no versions. The conversation is replaced while the act is on its way.
func TestDuringAnUpgradeAnActDoesNotFollowItsIDToAnotherConversation(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := testservice.Context(t)
	room := r.Rooms[0]
	first := r.Begin()
	shown := must.Get(room.Look(ctx, first.ID))(t)
	err := room.ReachDuringAnUpgrade(newsroom.Shown(ctx, shown.Version()), first.ID, func(session wick.SessionID) error {
		if session != shown.Session {
			return nil
		}
		must.Succeed(t, room.Delete(ctx, first.ID))
		must.Succeed(t, r.Open(lanternpost.Config{Secret: first.Config.Secret}).WaitReady(ctx))
		testnet.Eventually(t, "the second to be listed", func() bool {
			_, err := room.Look(ctx, first.ID)
			return err == nil
		})
		return newsroom.ErrAbsent
	})
	if !errors.Is(err, newsroom.ErrChanged) {
		t.Errorf("an act on the first gives %v", err)
	}
}
