package newsroom_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// expire deletes a conversation in the way that leaves no memo, so that a restore brings it back.
func expire(ctx context.Context, t *testing.T, r *rig.Rig, s *rig.Source) {
	must.Succeed(t, r.Rooms[wick.SessionID(s.ID).Cell()].Expire(ctx, s.ID, time.Now().AddDate(1, 0, 0)))
}

// beginAgain has a source's conversation expire, and has its codename begin another.
func beginAgain(ctx context.Context, t *testing.T, r *rig.Rig, s *rig.Source, cell wick.Cell) *rig.Source {
	s.Close()
	expire(ctx, t, r, s)
	again := openIn(r, cell, s.Config.Secret, false)
	again.Say("anew")
	must.Succeed(t, again.WaitSent(ctx))
	return again
}

func startSharing(t *testing.T, cells int, archive newsroom.Archive) *rig.Rig {
	r := rig.StartCells(t, cells, 1, newsroom.Config{Archive: archive})
	for _, room := range r.Rooms {
		probeOnce(t, room)
		testnet.Eventually(t, "each cell has every ratchet", func() bool { return len(room.Ratchets()) == cells })
	}
	return r
}

func TestAChoiceHoldsForTheCodenamesEarlierConversation(t *testing.T) {
	t.Parallel()
	for cell := range wick.Cell(2) {
		virtual.Run(t, fmt.Sprint("begun again in cell ", cell), func(t *testing.T) {
			ctx := testservice.Context(t)
			folder := &unlistedFolder{Folder: newsroom.Folder(t.TempDir())}
			r := startSharing(t, 1+int(cell), folder)
			sources, restore := tipAndBackUp(t, r, 3)
			void := sources[0]
			withheld := sources[1]
			plain := sources[2]
			must.Succeed(t, beginAgain(ctx, t, r, void, cell).Void(ctx))
			again := beginAgain(ctx, t, r, withheld, cell)
			must.Succeed(t, again.WithholdHistory(ctx))
			awaitMemos(t, folder.Folder, 2)
			expire(ctx, t, r, again)
			expire(ctx, t, r, plain)
			restore()

			if _, err := comeBack(t, r, void); !errors.Is(err, lanternpost.ErrUnknown) {
				t.Errorf("a return by the void codename gives %v", err)
			}
			if !must.Get(r.Rooms[0].Look(ctx, void.ID))(t).Void {
				t.Error("editors are not told that the codename is void")
			}
			for s, want := range map[*rig.Source]int{withheld: 0, plain: 1} {
				back := must.Get(comeBack(t, r, s))(t)
				if history := must.Get(back.History(ctx))(t); len(history) != want {
					t.Errorf("a return brings %d entries, want %d", len(history), want)
				}
			}
		})
	}
}

func TestAVoidingReachesACellThatWasRestoredBeforeItsMemoWasWritten(t *testing.T) {
	virtual.Test(t, testAVoidingReachesACellThatWasRestoredBeforeItsMemoWasWritten)
}

func testAVoidingReachesACellThatWasRestoredBeforeItsMemoWasWritten(t *testing.T) {
	ctx := testservice.Context(t)
	folder := &shutFolder{Folder: newsroom.Folder(t.TempDir())}
	r := startSharing(t, 2, folder)
	sources, restore := tipAndBackUp(t, r, 1)
	again := beginAgain(ctx, t, r, sources[0], 1)
	go again.Void(ctx)
	testnet.Eventually(t, "it is void", func() bool { return must.Get(r.Rooms[1].Look(ctx, again.ID))(t).Void })
	restore()
	testnet.Eventually(t, "the memos are heeded", func() bool { return !must.Get(r.Rooms[0].MemosWait(ctx))(t) })
	folder.open.Store(true)
	testnet.Eventually(t, "the source is told", func() bool { return again.Status(ctx).Voided })
	if _, err := comeBack(t, r, again); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

func TestARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding(t *testing.T) {
	virtual.Test(t, testARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding)
}

func testARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding(t *testing.T) {
	ctx := testservice.Context(t)
	r := startSharing(t, 1, newsroom.Folder(t.TempDir()))
	first := r.Begin()
	must.Succeed(t, first.Void(ctx))
	again := beginAgain(ctx, t, r, first, 0)
	_, restore := tipAndBackUp(t, r, 0)
	restore()
	testnet.Eventually(t, "the memos are heeded", func() bool { return !must.Get(r.Rooms[0].MemosWait(ctx))(t) })
	if back := must.Get(comeBack(t, r, again))(t); back.ID != again.ID {
		t.Error("the codename leads elsewhere")
	}
}

func TestASpoolForgetsTheKeysOfOldDecisionsButNotWhileItsMemosWait(t *testing.T) {
	virtual.Test(t, testASpoolForgetsTheKeysOfOldDecisionsButNotWhileItsMemosWait)
}

func testASpoolForgetsTheKeysOfOldDecisionsButNotWhileItsMemosWait(t *testing.T) {
	folder := &unlistedFolder{Folder: newsroom.Folder(t.TempDir())}
	r := startSharing(t, 1, folder)
	_, restore := tipAndBackUp(t, r, 0)
	restore()
	room := r.Rooms[0]
	const name = "of last week"
	old := must.Get(room.TurnWithOldRatchet(name))(t)
	if room.Ratchets()[name] != old {
		t.Error("a key is forgotten before its decisions are heeded")
	}
	folder.listed.Store(true)
	testnet.Eventually(t, "the key is forgotten", func() bool {
		room.TurnWithOldRatchet(name)
		return room.Ratchets()[name].Period > old.Period+1000
	})
}

func TestAVoidingThatFollowsADeletionOutlastsARestore(t *testing.T) {
	virtual.Test(t, testAVoidingThatFollowsADeletionOutlastsARestore)
}

func testAVoidingThatFollowsADeletionOutlastsARestore(t *testing.T) {
	ctx := testservice.Context(t)
	r := startSharing(t, 1, newsroom.Folder(t.TempDir()))
	sources, restore := tipAndBackUp(t, r, 2)
	for i, s := range sources {
		expire(ctx, t, r, s)
		testnet.Eventually(t, "its session has failed", func() bool { return s.Status(ctx).Err != nil })
		must.Succeed(t, s.Reconnect(ctx))
		if toldFirst := i == 0; toldFirst && !errors.Is(s.WaitReady(ctx), lanternpost.ErrUnknown) {
			t.Fatal("the conversation is still there")
		}
		must.Succeed(t, s.Void(ctx))
	}
	restore()
	for i, s := range sources {
		if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
			t.Errorf("a return by void codename %d gives %v", i, err)
		}
	}
}

func TestAChoiceHoldsInACellWhoseRatchetCameLate(t *testing.T) {
	virtual.Test(t, testAChoiceHoldsInACellWhoseRatchetCameLate)
}

func testAChoiceHoldsInACellWhoseRatchetCameLate(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := startSharing(t, 2, folder)
	sources, restore := tipAndBackUp(t, r, 1)
	again := beginAgain(ctx, t, r, sources[0], 1)
	r.Stop(0)
	must.Succeed(t, r.Rooms[1].DrawRatchet())
	r.Restart(1)
	must.Succeed(t, again.Void(ctx))
	restore()
	testnet.Eventually(t, "the earlier conversation is void", func() bool { return must.Get(r.Rooms[0].Look(ctx, sources[0].ID))(t).Void })
}
