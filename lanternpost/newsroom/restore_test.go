package newsroom_test

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// An unlistedFolder cannot be listed until it is told to, as one with millions of parts cannot for a long time.
type unlistedFolder struct {
	newsroom.Folder
	listed atomic.Bool
}

func (f *unlistedFolder) Parts(ctx context.Context) iter.Seq2[archive.Part, error] {
	if !f.listed.Load() {
		return func(yield func(archive.Part, error) bool) { yield(archive.Part{}, errors.New("not yet")) }
	}
	return f.Folder.Parts(ctx)
}

// tipAndBackUp has some sources send a tip each, and then takes a backup.
func tipAndBackUp(t *testing.T, r *rig.Rig, count int) (sources []*rig.Source, restore func()) {
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	for range count {
		s := r.BeginIn(0)
		s.Say("tip")
		must.Succeed(t, s.WaitSent(t.Context()))
		sources = append(sources, s)
	}
	testnet.Eventually(t, "the cluster is noted", r.Rooms[0].HasChecked)
	restoreSpool := r.BackUp(0)
	return sources, func() {
		restoreSpool()
		watch(t, r.Rooms[0])
	}
}

func awaitMemos(t *testing.T, folder newsroom.Folder, count int) {
	testnet.Eventually(t, "the archive has the memos", func() bool {
		memos, _ := filepath.Glob(string(folder) + "/*/*-memo/0")
		return len(memos) == count
	})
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
	folder := &unlistedFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 4)
	void := sources[0]
	withheld := sources[1]
	unvisited := sources[2]
	plain := sources[3]
	moved := must.Get(comeBack(t, r, void))(t) // so that the backup has another session than the one that voids
	must.Succeed(t, errors.Join(moved.Void(ctx), withheld.WithholdHistory(ctx), unvisited.Void(ctx)))
	awaitMemos(t, folder.Folder, 3)
	restore()

	if _, err := comeBack(t, r, void); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
	for s, want := range map[*rig.Source]int{withheld: 0, plain: 1} {
		back := must.Get(comeBack(t, r, s))(t)
		if history := must.Get(back.History(ctx))(t); len(history) != want {
			t.Errorf("a return brings %d entries, want %d", len(history), want)
		}
	}

	folder.listed.Store(true)
	testnet.Eventually(t, "every memo is heeded", func() bool {
		wait, err := r.Rooms[0].MemosWait(ctx)
		return err == nil && !wait
	})
	if _, err := comeBack(t, r, unvisited); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a later return by a void codename gives %v", err)
	}
}

func TestAVoidCodenameStaysVoidThoughItBeganBeforeThereWasAnArchive(t *testing.T) {
	virtual.Test(t, testAVoidCodenameStaysVoidThoughItBeganBeforeThereWasAnArchive)
}

func testAVoidCodenameStaysVoidThoughItBeganBeforeThereWasAnArchive(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the cluster is noted", r.Rooms[0].HasChecked)
	s := r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))
	restore := r.BackUp(0)
	folder := newsroom.Folder(t.TempDir())
	r.SetArchive(0, folder)
	r.Restart(0)
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	must.Succeed(t, s.Void(ctx))
	awaitMemos(t, folder, 1)
	restore()
	watch(t, r.Rooms[0])
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

// A shutFolder takes no memo until it is opened.
type shutFolder struct {
	newsroom.Folder
	open atomic.Bool
}

func (f *shutFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if strings.HasSuffix(name, "-memo") && !f.open.Load() {
		return errors.New("it is down")
	}
	return f.Folder.Put(ctx, name, n, part)
}

func TestAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	virtual.Test(t, testAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt)
}

func testAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt(t *testing.T) {
	ctx := testservice.Context(t)
	folder := &shutFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	s := sources[0]
	go s.Void(ctx)
	testnet.Eventually(t, "it is void", func() bool { return must.Get(r.Rooms[0].Look(ctx, s.ID))(t).Void })
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
	if s.Status(ctx).Voided {
		t.Fatal("the source is told that it is certain, and a restore would undo it")
	}
	folder.open.Store(true)
	testnet.Eventually(t, "the source is told", func() bool { return s.Status(ctx).Voided })
	restore()
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("after a restore, it gives %v", err)
	}
}

// The backup has a session that is open, and a thief has that session's folder.
func TestAVoidingThatIsHeededLateEndsTheOpenSession(t *testing.T) {
	virtual.Test(t, testAVoidingThatIsHeededLateEndsTheOpenSession)
}

func testAVoidingThatIsHeededLateEndsTheOpenSession(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	stolen := sources[0]
	stolen.Close()
	must.Succeed(t, must.Get(comeBack(t, r, stolen))(t).Void(ctx))
	awaitMemos(t, folder, 1)
	restore()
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
	sources, restore := tipAndBackUp(t, r, 2)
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
	sources, restore := tipAndBackUp(t, r, 1)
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
	r := rig.StartWithRoster(t, newsroom.Config{Archive: newsroom.Folder(t.TempDir()), Watched: true})
	_, restore := tipAndBackUp(t, r, 0)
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
	_, restore := tipAndBackUp(t, r, 0)
	restore()

	room := r.Rooms[0]
	testnet.Eventually(t, "it is listed", func() bool { return room.Catalogue().Card(s.ID) != nil })
	row := must.Get(room.Summary(ctx, room.Catalogue().Card(s.ID)))(t)
	if v := must.Get(room.Look(ctx, s.ID))(t); row.Restored.IsZero() || !reflect.DeepEqual(*row, v.Summary) {
		t.Errorf("the row is %+v, and the conversation %+v", *row, v.Summary)
	}
}
