package newsroom_test

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAnotherArchiveIsRefusedUntilAllHasBeenCopiedToIt(t *testing.T) {
	virtual.Test(t, testAnotherArchiveIsRefusedUntilAllHasBeenCopiedToIt)
}

func testAnotherArchiveIsRefusedUntilAllHasBeenCopiedToIt(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder, FoldAfter: time.Millisecond})
	room := r.Rooms[0]
	watch(t, room)
	go room.ProbeArchive(ctx)
	c := &talk{Source: r.Begin(), t: t}
	content := upload(t, c.Source, 1000)
	c.exchange(room)
	c.fold(room)
	testnet.Eventually(t, "none is not the archive", func() bool { return archive.CheckMark(ctx, nil, r.Dir(0)) != nil })

	old := folder + "-old"
	must.Succeed(t, errors.Join(os.Rename(string(folder), string(old)), os.Mkdir(string(folder), 0o700)))
	if _, err := room.Archive().Keep(ctx, []byte("more")); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("keeping more there: %v", err)
	}
	refused := func() {
		t.Helper()
		if err := archive.CheckMark(ctx, folder, r.Dir(0)); !errors.Is(err, newsroom.ErrOtherArchive) {
			t.Errorf("the check says %v", err)
		}
		if got := kinds(t, room, c.ID); got != "uuu" {
			t.Errorf("editors see %q, want it all unavailable, and nothing lost", got)
		}
	}
	refused()
	if _, err := archive.Copy(ctx, old, folder); err == nil {
		t.Error("it passes for something to back up")
	}
	must.Get(rig.CopyAll(ctx, folder, old))(t)
	if again := must.Get(rig.CopyAll(ctx, folder, old))(t); again > 0 {
		t.Errorf("%d parts were copied twice", again)
	}
	agree(t, room, c.Source, c.source, c.editor)
	download(t, room, c.ID, 0, content)
}

// A vanishingFolder is gone by the time that it is listed, as when its disk is unmounted.
type vanishingFolder struct{ newsroom.Folder }

func (f vanishingFolder) Parts(ctx context.Context) iter.Seq2[archive.Part, error] {
	os.RemoveAll(string(f.Folder))
	return f.Folder.Parts(ctx)
}

func TestAnArchiveThatVanishesDoesNotPassForCopied(t *testing.T) {
	from := vanishingFolder{newsroom.Folder(t.TempDir())}
	must.Succeed(t, from.Put(t.Context(), "mark", 0, []byte{1}))
	if _, err := archive.Copy(t.Context(), newsroom.Folder(t.TempDir()), from); err == nil {
		t.Error("the copy succeeded")
	}
}

// A hookedFolder calls before ahead of each request, which fails if that does.
type hookedFolder struct {
	newsroom.Folder
	before func(ctx context.Context, request string) error
}

func (f hookedFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if err := f.before(ctx, "get "+name); err != nil {
		return nil, err
	}
	return f.Folder.Get(ctx, name, n)
}

func (f hookedFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if err := f.before(ctx, "put "+name); err != nil {
		return err
	}
	return f.Folder.Put(ctx, name, n, part)
}

func (f hookedFolder) Delete(ctx context.Context, name string) error {
	if err := f.before(ctx, "delete "+name); err != nil {
		return err
	}
	return f.Folder.Delete(ctx, name)
}

func (f hookedFolder) Parts(ctx context.Context) iter.Seq2[archive.Part, error] {
	if err := f.before(ctx, "list"); err != nil {
		return func(yield func(archive.Part, error) bool) { yield(archive.Part{}, err) }
	}
	return f.Folder.Parts(ctx)
}

// probeOnce returns once a node has marked its archive.
func probeOnce(t *testing.T, room *newsroom.Newsroom) {
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		room.ProbeArchive(ctx)
	}()
	testnet.Eventually(t, "the archive is marked", func() bool { return archive.CheckMark(ctx, nil, room.Dir()) != nil })
	stop()
	<-done
}

func startMarked(t *testing.T, store newsroom.Archive) *newsroom.Newsroom {
	room := rig.Start(t, 1, 0, newsroom.Config{Archive: store}).Rooms[0]
	probeOnce(t, room)
	return room
}

func TestAnotherNewsroomsArchiveIsRefused(t *testing.T) {
	virtual.Test(t, testAnotherNewsroomsArchiveIsRefused)
}

func testAnotherNewsroomsArchiveIsRefused(t *testing.T) {
	ctx := t.Context()
	ours := newsroom.Folder(t.TempDir())
	theirs := newsroom.Folder(t.TempDir())
	must.Succeed(t, ours.Put(ctx, "mark", 0, []byte("lanternpost\n"))) // as an earlier release wrote it
	room := startMarked(t, ours)
	neighbour := startMarked(t, theirs)
	must.Succeed(t, neighbour.Close())
	if archive.CheckMark(ctx, theirs, room.Dir()) == nil {
		t.Error("the check passes it")
	}
	if _, err := archive.Copy(ctx, theirs, ours); err == nil {
		t.Error("a restore takes it from its own newsroom")
	}
	logged := must.Get(theirs.Logs()[0].List(ctx, "log/0/", ""))(t)
	for _, given := range []newsroom.Archive{archive.Mirror(theirs, newsroom.Folder(t.TempDir())), theirs} {
		brief, stop := context.WithTimeout(ctx, time.Minute)
		defer stop()
		fresh, err := newsroom.Open(brief, newsroom.Config{Intake: testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0], Archive: given})
		if err == nil {
			_, err = fresh.Archive().Keep(ctx, []byte("more"))
			fresh.Close()
		}
		if err == nil || !slices.Equal(logged, must.Get(theirs.Logs()[0].List(ctx, "log/0/", ""))(t)) || archive.CheckMark(ctx, theirs, neighbour.Dir()) != nil {
			t.Errorf("a new newsroom with %v uses it", given)
		}
	}
	backup := newsroom.Folder(t.TempDir())
	must.Get(archive.BackUp(ctx, backup, ours))(t)
	if archive.CheckMark(ctx, backup, room.Dir()) == nil {
		t.Error("a desk may use its backup's copy, and delete from it")
	}
}

func TestAMarkThatCannotBeReadHoldsUpNoChatAndHidesNoHistory(t *testing.T) {
	virtual.Test(t, testAMarkThatCannotBeReadHoldsUpNoChatAndHidesNoHistory)
}

func testAMarkThatCannotBeReadHoldsUpNoChatAndHidesNoHistory(t *testing.T) {
	ctx := testservice.Context(t)
	var failing, hanging atomic.Bool
	over := make(chan struct{})
	r := rig.Start(t, 1, 0, newsroom.Config{FoldAfter: time.Millisecond, Archive: hookedFolder{newsroom.Folder(t.TempDir()), func(ctx context.Context, request string) error {
		if !failing.Load() || !strings.HasPrefix(request, "get mark") {
			return nil
		}
		if hanging.Load() {
			select {
			case <-over:
			case <-ctx.Done():
			}
		}
		return errors.New("it falters")
	}}})
	room := r.Rooms[0]
	watch(t, room)
	probeOnce(t, room)
	key := must.Get(room.Archive().Keep(ctx, []byte("history")))(t)
	failing.Store(true)
	if _, err := room.Archive().Keep(ctx, nil); err == nil {
		t.Error("a part counts as kept, although the archive may have been closed")
	}
	must.Get(room.Archive().Fetch(ctx, key))(t)

	hanging.Store(true)
	c := &talk{Source: r.Begin(), t: t}
	c.exchange(room)
	must.Succeed(t, c.WaitSent(ctx))
	content := upload(t, c.Source, 1000)
	c.exchange(room)
	testnet.Eventually(t, "chat goes on beside the document", func() bool {
		v := must.Get(room.Look(ctx, c.ID))(t)
		return v.Entries == 5 && v.Delivery(1) == wick.DeliverySaved
	})
	failing.Store(false)
	close(over)
	testnet.Eventually(t, "the document is whole", func() bool {
		d := document(t, room, c.ID, 0).Document
		return d != nil && d.Verdict == lanternpost.Verified
	})
	download(t, room, c.ID, 0, content)
}

func TestARemovalFromAFolderThatIsNotMountedIsNotDone(t *testing.T) {
	virtual.Test(t, testARemovalFromAFolderThatIsNotMountedIsNotDone)
}

func testARemovalFromAFolderThatIsNotMountedIsNotDone(t *testing.T) {
	folder := newsroom.Folder(t.TempDir())
	room := startMarked(t, folder)
	key := must.Get(room.Archive().Keep(t.Context(), []byte("history")))(t)
	must.Succeed(t, errors.Join(os.Rename(string(folder), string(folder)+"-disk"), os.Mkdir(string(folder), 0o700)))
	if room.Archive().Remove(t.Context(), key.Name()) == nil {
		t.Error("it counts as done, and so is never tried again")
	}
}

func TestACopyOutlastsAnAnswerThatStallsOrFails(t *testing.T) {
	bad := archive.Key{1}.Name()
	stall := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	for name, c := range map[string]struct {
		request string
		fault   func(context.Context) error
	}{
		"a part stalls":         {"get " + bad, stall},
		"a part cannot be read": {"get " + bad, func(context.Context) error { return fs.ErrPermission }},
		"the list stalls":       {"list", stall},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx := t.Context()
				to := newsroom.Folder(t.TempDir())
				from := hookedFolder{newsroom.Folder(t.TempDir()), func(ctx context.Context, request string) error {
					if request == c.request {
						return c.fault(ctx)
					}
					return nil
				}}
				for _, name := range []string{"mark", bad, archive.Key{2}.Name()} {
					must.Succeed(t, from.Put(ctx, name, 0, []byte{1}))
				}
				_, err := archive.BackUp(ctx, to, from)
				finished := errors.Is(err, archive.ErrUnreadable) && !errors.Is(err, newsroom.ErrLost) && strings.Contains(err.Error(), bad+"/0")
				if err == nil || finished != (c.request != "list") {
					t.Errorf("a backup gives %v", err)
				}
			})
		})
	}
}
