package newsroom_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// tips has some sources send a tip each.
func tips(t *testing.T, r *rig.Rig, count int) (sources []*rig.Source) {
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	for range count {
		s := r.BeginIn(0)
		s.Say("tip")
		must.Succeed(t, s.WaitSent(t.Context()))
		sources = append(sources, s)
	}
	return sources
}

// watching has the first node watch again after a restore.
func watching(t *testing.T, r *rig.Rig, restore func()) func() {
	return func() {
		restore()
		watch(t, r.Rooms[0])
	}
}

// tipAndBackUp follows some tips with a backup, whose restore is stale.
func tipAndBackUp(t *testing.T, r *rig.Rig, count int) (sources []*rig.Source, restore func()) {
	sources = tips(t, r, count)
	return sources, watching(t, r, r.BackUp(0))
}

// tipAndEndLog follows them with what a restore will take for the cell's last second.
func tipAndEndLog(t *testing.T, r *rig.Rig, count int) (sources []*rig.Source, restore func()) {
	sources = tips(t, r, count)
	return sources, watching(t, r, r.EndLog(0))
}

// loseDisk has the first cell restored from its log. That takes nothing more from now on, if it can be stopped.
func loseDisk(t *testing.T, r *rig.Rig, log *rig.DownLog) {
	log.Down.Store(true)
	r.Stop(0)
	log.Down.Store(false)
	r.Recover(0)
	watch(t, r.Rooms[0])
}

func startLogged(t *testing.T, cells int) (*rig.Rig, *rig.DownLog) {
	log := &rig.DownLog{Folder: newsroom.Folder(t.TempDir())}
	return rig.StartCells(t, cells, 1, newsroom.Config{Archive: log}), log
}

// expire deletes a conversation in the way that nobody waits for.
func expire(ctx context.Context, t *testing.T, r *rig.Rig, s *rig.Source) {
	must.Succeed(t, r.Rooms[wick.SessionID(s.ID).Cell()].Expire(ctx, s.ID, time.Now().AddDate(1, 0, 0)))
}

func comeBack(t *testing.T, r *rig.Rig, s *rig.Source) (*rig.Source, error) {
	back := r.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	return back, back.WaitReady(testservice.Context(t))
}

func TestASourcesChoicesHoldAfterARestore(t *testing.T) {
	virtual.Test(t, testASourcesChoicesHoldAfterARestore)
}

func testASourcesChoicesHoldAfterARestore(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	sources := tips(t, r, 4)
	void := sources[0]
	withheld := sources[1]
	unvisited := sources[2]
	plain := sources[3]
	moved := must.Get(comeBack(t, r, void))(t) // so that the backup has another session than the one that voids
	must.Succeed(t, withheld.WithholdHistory(ctx))
	must.Succeed(t, errors.Join(moved.Void(ctx), unvisited.Void(ctx)))
	loseDisk(t, r, log)

	if _, err := comeBack(t, r, void); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
	for s, want := range map[*rig.Source]int{withheld: 0, plain: 1} {
		back := must.Get(comeBack(t, r, s))(t)
		if history := must.Get(back.History(ctx))(t); len(history) != want {
			t.Errorf("a return brings %d entries, want %d", len(history), want)
		}
	}

	if _, err := comeBack(t, r, unvisited); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a later return by a void codename gives %v", err)
	}
}

func TestAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	virtual.Test(t, testAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt)
}

func testAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	s := tips(t, r, 1)[0]
	log.Down.Store(true)
	go s.Void(ctx)
	testnet.Eventually(t, "it is void", func() bool { return must.Get(r.Rooms[0].Look(ctx, s.ID))(t).Void })
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
	time.Sleep(5 * time.Second)
	if s.Status(ctx).Voided {
		t.Fatal("the source is told that it is certain, and a restore would undo it")
	}
	log.Down.Store(false)
	testnet.Eventually(t, "the source is told", func() bool { return s.Status(ctx).Voided })
	loseDisk(t, r, log)
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("after a restore, it gives %v", err)
	}
}

func TestAWithholdingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	virtual.Test(t, testAWithholdingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt)
}

func testAWithholdingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	s := tips(t, r, 1)[0]
	wantNoHistory := func(when string) {
		if history := must.Get(must.Get(comeBack(t, r, s))(t).History(ctx))(t); len(history) > 0 {
			t.Errorf("a return %s brings %d entries", when, len(history))
		}
	}
	wantUnconfirmed := func() {
		waiting, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if s.WithholdHistory(waiting) == nil || s.Status(ctx).Withheld {
			t.Fatal("the source is told that it is certain, and a restore would undo it")
		}
	}
	log.Down.Store(true)
	must.Succeed(t, s.BeginWithholding(ctx))
	wantUnconfirmed()
	wantNoHistory("meanwhile")
	failsOpenly(t, s.Session())
	must.Succeed(t, s.Reconnect(ctx))
	must.Succeed(t, s.WaitReady(ctx))
	wantUnconfirmed() // though its welcome says that the history is withheld
	log.Down.Store(false)
	must.Succeed(t, s.WithholdHistory(ctx))
	loseDisk(t, r, log)
	wantNoHistory("after a restore")
}

// A thief has the folder of the session before.
func TestARestoreRevivesNoSessionFromBeforeAVoiding(t *testing.T) {
	virtual.Test(t, testARestoreRevivesNoSessionFromBeforeAVoiding)
}

func testARestoreRevivesNoSessionFromBeforeAVoiding(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	stolen := tips(t, r, 1)[0]
	stolen.Close()
	must.Succeed(t, must.Get(comeBack(t, r, stolen))(t).Void(ctx))
	loseDisk(t, r, log)
	testnet.Eventually(t, "it is void again", func() bool { return must.Get(r.Rooms[0].Look(ctx, stolen.ID))(t).Void })
	reply(t, r.Rooms[0], stolen.ID, "not for the thief")
	stolen.Resume()
	failsOpenly(t, stolen.Session())
	if history := must.Get(stolen.History(ctx))(t); len(history) != 1 {
		t.Errorf("the old session has %+v", history)
	}
}

func TestARestoreTellsEditorsAndSourcesOnAnyDevice(t *testing.T) {
	virtual.Test(t, testARestoreTellsEditorsAndSourcesOnAnyDevice)
}

func testARestoreTellsEditorsAndSourcesOnAnyDevice(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, restore := tipAndEndLog(t, r, 2)
	away := sources[0]
	moving := sources[1]
	if !r.Rooms[0].Restored().IsZero() || !must.Get(r.Rooms[0].Look(ctx, away.ID))(t).Restored.IsZero() {
		t.Error("a restore is told of before there is any")
	}
	away.Close()
	reply(t, r.Rooms[0], away.ID, "do not come on Friday")
	moving.Say("after the backup")
	must.Succeed(t, moving.WaitSent(ctx))
	later := r.Begin()
	moving.Close()
	restore()

	room := r.Rooms[0]
	for _, s := range sources {
		if v := must.Get(room.Look(ctx, s.ID))(t); v.Restored.IsZero() || v.RestoredAt != 1 || room.Restored().IsZero() {
			t.Errorf("editors are shown %+v", v.Summary)
		}
	}
	away.Resume()
	testnet.Eventually(t, "the session that goes on is told", func() bool { return !away.Status(ctx).Restored.IsZero() })
	if must.Get(comeBack(t, r, moving))(t).Status(ctx).Restored.IsZero() {
		t.Error("a return on a new device is not told")
	}
	_, err := comeBack(t, r, later)
	if unknown, ok := errors.AsType[*lanternpost.UnknownError](err); !ok || unknown.Restored.IsZero() {
		t.Errorf("a source that began after the backup is told %v", err)
	}
}

func TestAReplyThatIsSentAgainAfterARestoreShowsOnce(t *testing.T) {
	virtual.Test(t, testAReplyThatIsSentAgainAfterARestoreShowsOnce)
}

func testAReplyThatIsSentAgainAfterARestoreShowsOnce(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, restore := tipAndEndLog(t, r, 1)
	s := sources[0]
	reply(t, r.Rooms[0], s.ID, "thanks")
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"thanks"})
	restore()
	failsOpenly(t, s.Session())
	reply(t, r.Rooms[0], s.ID, "thanks")
	must.Succeed(t, s.Reconnect(ctx))
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"thanks"})
}

func TestARestoredCellCallsNoCodenameUnknownOfALaterOneThatIsOffTheRoster(t *testing.T) {
	virtual.Test(t, testARestoredCellCallsNoCodenameUnknownOfALaterOneThatIsOffTheRoster)
}

func testARestoredCellCallsNoCodenameUnknownOfALaterOneThatIsOffTheRoster(t *testing.T) {
	r := rig.StartWithRoster(t, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	_, restore := tipAndEndLog(t, r, 0)
	leave := r.AddCell()
	watch(t, r.Rooms[1])
	away := r.BeginIn(1)
	away.Close()
	leave()
	restore()

	back := r.Open(lanternpost.Config{Secret: away.Config.Secret, Return: true})
	_, err := r.Rooms[0].Look(testservice.Context(t), away.ID)
	if silent, _ := errors.AsType[fanout.Silence](err); !slices.Equal(silent, fanout.Silence{1}) {
		t.Errorf("an editor is told %v", err)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := back.WaitReady(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the return gives %v", err)
	}
	r.Forget(1)
	watch(t, r.Rooms[0])
	if err := back.WaitReady(testservice.Context(t)); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("once that cell is retired, it gives %v", err)
	}
}

func TestARowTellsOfARestoreAsItsConversationDoes(t *testing.T) {
	virtual.Test(t, testARowTellsOfARestoreAsItsConversationDoes)
}

func testARowTellsOfARestoreAsItsConversationDoes(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	s := r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))
	must.Succeed(t, s.Session().Update(ctx, func(tx *wick.Tx) error {
		tx.Abort("gone")
		return nil
	}))
	testnet.Eventually(t, "the session is over", func() bool { return must.Get(r.Rooms[0].Look(ctx, s.ID))(t).Over })
	_, restore := tipAndEndLog(t, r, 0)
	restore()

	room := r.Rooms[0]
	testnet.Eventually(t, "it is listed", func() bool { return room.Catalogue().Card(s.ID) != nil })
	row := must.Get(room.Summary(ctx, room.Catalogue().Card(s.ID)))(t)
	if v := must.Get(room.Look(ctx, s.ID))(t); row.Restored.IsZero() || !reflect.DeepEqual(*row, v.Summary) {
		t.Errorf("the row is %+v, and the conversation %+v", *row, v.Summary)
	}
}
