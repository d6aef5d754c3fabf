package newsroom_test

import (
	"errors"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAVoidCodenameStaysVoidAfterARestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 318) {
		return
	}
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	s := r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))
	restore := r.BackUp(0)
	must.Succeed(t, s.Void(ctx))
	testnet.Eventually(t, "it is void", func() bool {
		_, err := r.Rooms[0].Look(ctx, s.ID)
		return errors.Is(err, newsroom.ErrNotFound)
	})
	restore()
	back := r.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	if err := back.WaitReady(ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}
