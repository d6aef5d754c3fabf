package newsroom_test

import (
	"errors"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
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
