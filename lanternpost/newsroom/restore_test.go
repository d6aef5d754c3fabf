package newsroom_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// An unlistedFolder cannot be listed until it is told to, as one with millions of parts cannot for a long time.
type unlistedFolder struct {
	newsroom.Folder
	listed atomic.Bool
}

func (f *unlistedFolder) Parts(ctx context.Context) iter.Seq2[newsroom.Part, error] {
	if !f.listed.Load() {
		return func(yield func(newsroom.Part, error) bool) { yield(newsroom.Part{}, errors.New("not yet")) }
	}
	return f.Folder.Parts(ctx)
}

// tipAndBackUp has some sources send a tip each, and then takes a backup.
func tipAndBackUp(t *testing.T, r *rig.Rig, count int) (sources []*rig.Source, restore func()) {
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	for range count {
		s := r.Begin()
		s.Say("tip")
		must.Succeed(t, s.WaitSent(t.Context()))
		sources = append(sources, s)
	}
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
	t.Parallel()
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
	t.Parallel()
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

// A shutFolder takes no memo.
type shutFolder struct{ newsroom.Folder }

func (f shutFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if strings.HasSuffix(name, "-memo") {
		return errors.New("it is down")
	}
	return f.Folder.Put(ctx, name, n, part)
}

func voidWithoutMemo(t *testing.T) (r *rig.Rig, s *rig.Source, restore func()) {
	r = rig.Start(t, 1, 0, newsroom.Config{Archive: shutFolder{newsroom.Folder(t.TempDir())}})
	sources, restore := tipAndBackUp(t, r, 1)
	must.Succeed(t, sources[0].Void(testservice.Context(t)))
	return r, sources[0], restore
}

func TestVoidingDoesNotWaitForTheArchive(t *testing.T) {
	t.Parallel()
	r, s, _ := voidWithoutMemo(t)
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

func TestAVoidCodenameStaysVoidThoughTheArchiveWasDownUntilTheRestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 318) {
		return
	}
	r, s, restore := voidWithoutMemo(t)
	restore()
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

func TestAVoidCodenameStaysVoidThoughTheArchiveIsLostToo(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 318) {
		return
	}
	folder := newsroom.Folder(t.TempDir() + "/archive")
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	must.Succeed(t, sources[0].Void(testservice.Context(t)))
	awaitMemos(t, folder, 1)
	r.Stop(0)
	must.Succeed(t, os.RemoveAll(string(folder)))
	restore()
	if _, err := comeBack(t, r, sources[0]); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

// A lateFolder does not say at first whether cell 1 has used it.
type lateFolder struct {
	newsroom.Folder
	late atomic.Bool
}

func (f *lateFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if name == "mark-1" && f.late.Load() {
		return nil, errors.New("not yet")
	}
	return f.Folder.Get(ctx, name, n)
}

func TestARestoredCellLearnsFromTheArchiveOfALaterOneThatIsOffTheRoster(t *testing.T) {
	t.Parallel()
	folder := &lateFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.StartWithRoster(t, newsroom.Config{Archive: folder, Watched: true})
	_, restore := tipAndBackUp(t, r, 0)
	leave := r.AddCell()
	watch(t, r.Rooms[1])
	probeOnce(t, r.Rooms[1])
	away := r.BeginIn(1)
	away.Close()
	leave()
	folder.late.Store(true)
	restore()

	back := r.Open(lanternpost.Config{Secret: away.Config.Secret, Return: true})
	brief, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := r.Rooms[0].Look(brief, away.ID); errors.Is(err, newsroom.ErrNotFound) {
		t.Error("an editor is told that there is no such conversation")
	}
	brief, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := back.WaitReady(brief); errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal("its codename is called unknown")
	}
	folder.late.Store(false)
	testnet.Eventually(t, "the other cell counts as down", func() bool {
		_, err := r.Rooms[0].Look(testservice.Context(t), away.ID)
		silent, _ := errors.AsType[fanout.Silence](err)
		return slices.Equal(silent, fanout.Silence{1})
	})
}

func TestARestoredCellWaitsForNoneThatTheArchiveHasAsRetired(t *testing.T) {
	t.Parallel()
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder, Watched: true})
	_, restore := tipAndBackUp(t, r, 0)
	tenancy := must.Get(folder.Get(t.Context(), "mark-0", 0))(t)
	must.Succeed(t, errors.Join(folder.Put(t.Context(), "mark-1", 0, tenancy), folder.Put(t.Context(), "mark-1-retired", 0, tenancy)))
	restore()
	if _, err := r.Rooms[0].Look(testservice.Context(t), lanternpost.ID{1}); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("a conversation that never was gives %v", err)
	}
}
