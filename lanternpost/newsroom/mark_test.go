package newsroom_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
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
	if _, err := archive.Copy(ctx, old, folder, true); err == nil {
		t.Error("it passes for something to back up")
	}
	must.Get(archive.Copy(ctx, folder, old, false))(t)
	refused()
	if again := must.Get(archive.Copy(ctx, folder, old, true))(t); again > 0 {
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
	if _, err := archive.Copy(t.Context(), newsroom.Folder(t.TempDir()), from, true); err == nil {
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
	startMarked(t, theirs)
	if archive.CheckMark(ctx, theirs, room.Dir()) == nil {
		t.Error("the check passes it")
	}
	if _, err := archive.Copy(ctx, theirs, ours, true); err == nil {
		t.Error("a restore takes it from its own newsroom")
	}
	if _, err := rig.Start(t, 1, 0, newsroom.Config{Archive: theirs}).Rooms[0].Archive().Keep(ctx, []byte("more")); err == nil {
		t.Error("a new newsroom uses it")
	}
	backup := newsroom.Folder(t.TempDir())
	must.Get(archive.BackUp(ctx, backup, ours))(t)
	if archive.CheckMark(ctx, backup, room.Dir()) == nil {
		t.Error("a desk may use its backup's copy, and delete from it")
	}
}

// The two copies take turns to run here, since they have one identity.
func TestWhatIsDeletedAfterARestoreThatTakesOverLeavesTheArchiveWithNoMoreAdo(t *testing.T) {
	virtual.Test(t, testWhatIsDeletedAfterARestoreThatTakesOverLeavesTheArchiveWithNoMoreAdo)
}

func testWhatIsDeletedAfterARestoreThatTakesOverLeavesTheArchiveWithNoMoreAdo(t *testing.T) {
	ctx := t.Context()
	cfg := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	store := newsroom.Folder(t.TempDir())
	room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t)
	probeOnce(t, room)
	key := must.Get(room.Archive().Keep(ctx, []byte("history")))(t)
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
	var backup bytes.Buffer
	must.Succeed(t, admin.Backup(ctx, &backup))
	admin.Close()
	room.Close()

	earlier := cfg.Dir
	cfg.Dir = t.TempDir()
	must.Succeed(t, replica.Restore(ctx, must.Get(spoolconfig.Of(cfg))(t), &backup))
	must.Succeed(t, archive.TakeOverAtStart(cfg.Dir))
	room = must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t)
	defer room.Close()
	probeOnce(t, room)
	must.Succeed(t, room.Archive().Remove(ctx, key.Name()))
	if must.Get(archive.ListNames(ctx, store))(t)[key.Name()] {
		t.Error("it is still in the archive")
	}
	room.Close()
	if err := archive.CheckMark(ctx, store, earlier); err == nil {
		t.Error("the earlier desk may still use the archive")
	}
}

func TestARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives(t *testing.T) {
	virtual.Test(t, testARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives)
}

func testARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives(t *testing.T) {
	ctx := t.Context()
	original := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	restored := original
	restored.Dir = t.TempDir()
	run := func(cfg intake.Config, store newsroom.Archive, use func(*newsroom.Newsroom)) {
		room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t)
		defer room.Close()
		use(room)
	}
	live := newsroom.Folder(t.TempDir())
	var backup bytes.Buffer
	var key newsroom.Key
	run(original, live, func(room *newsroom.Newsroom) {
		probeOnce(t, room)
		key = must.Get(room.Archive().Keep(ctx, []byte("history")))(t)
		admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(original))(t)))(t)
		defer admin.Close()
		must.Succeed(t, admin.Backup(ctx, &backup))
	})
	restore := func() {
		restored.Dir = t.TempDir()
		must.Succeed(t, replica.Restore(ctx, must.Get(spoolconfig.Of(restored))(t), bytes.NewReader(backup.Bytes())))
	}
	// asGuest has the restored copy run on the live archive, while the original is stopped.
	asGuest := func() {
		run(restored, live, func(room *newsroom.Newsroom) {
			removed := room.Archive().Remove(ctx, key.Name()) == nil
			probeOnce(t, room)
			if removed || room.Archive().Remove(ctx, key.Name()) == nil {
				t.Fatal("the rehearsal has deleted from the live archive")
			}
			if !strings.Contains(strings.Join(room.Troubles(), ""), "take-over") {
				t.Errorf("the operator is told only %q", room.Troubles())
			}
			must.Get(room.Archive().Fetch(ctx, key))(t)
			must.Get(room.Archive().Keep(ctx, []byte("more")))(t)
		})
		if archive.CheckTenancy(ctx, live, restored.Dir, 0) == nil {
			t.Error("the rehearsal may move the live archive")
		}
	}
	for range 2 {
		restore()
		asGuest()
		must.Succeed(t, errors.Join(archive.CheckMark(ctx, live, original.Dir), archive.CheckTenancy(ctx, live, original.Dir, 0)))
	}

	own := newsroom.Folder(t.TempDir())
	must.Succeed(t, archive.Reserve(ctx, own, []wick.Cell{0}))
	must.Get(archive.Copy(ctx, own, live, true))(t)
	restore()
	run(restored, own, func(room *newsroom.Newsroom) {
		probeOnce(t, room)
		must.Succeed(t, room.Archive().Remove(ctx, key.Name()))
	})
	if archive.CheckMark(ctx, own, original.Dir) == nil || archive.CheckMark(ctx, live, restored.Dir) == nil {
		t.Error("one's archive passes for the other's")
	}
	must.Succeed(t, archive.TakeOver(ctx, own, original.Dir))
	must.Succeed(t, errors.Join(archive.CheckMark(ctx, own, original.Dir), archive.CheckMark(ctx, live, original.Dir)))

	again := newsroom.Folder(t.TempDir()) // the restore onto it is run twice, which leaves a reservation
	must.Get(archive.Copy(ctx, again, live, true))(t)
	must.Succeed(t, archive.Reserve(ctx, again, []wick.Cell{0}))
	restore()
	run(restored, again, func(room *newsroom.Newsroom) { probeOnce(t, room) })
	if archive.CheckMark(ctx, again, original.Dir) == nil {
		t.Error("a reserved archive that a rehearsal has used passes for the live one")
	}

	must.Succeed(t, live.Delete(ctx, "mark-0")) // as an earlier release has none
	must.Succeed(t, archive.Reserve(ctx, live, []wick.Cell{0}))
	restore()
	asGuest()

	run(restored, live, func(room *newsroom.Newsroom) { // in earnest
		must.Succeed(t, archive.TakeOver(ctx, live, restored.Dir))
		must.Succeed(t, room.Archive().Remove(ctx, newsroom.Key{1}.Name()))
		if strings.Contains(strings.Join(room.Troubles(), ""), "take-over") {
			t.Error("the operator is still told to take it over")
		}
	})
	run(original, live, func(room *newsroom.Newsroom) {
		if room.Archive().Remove(ctx, key.Name()) == nil {
			t.Error("the earlier desks come back, and delete what the restored ones need")
		}
		if _, err := room.Archive().Keep(ctx, nil); err == nil {
			t.Error("they go on using an archive that has been taken over")
		}
	})
	must.Get(live.Get(ctx, key.Name(), 0))(t)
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
	stall := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	for name, c := range map[string]struct {
		request string
		fault   func(context.Context) error
	}{
		"a part stalls":         {"get bad", stall},
		"a part cannot be read": {"get bad", func(context.Context) error { return fs.ErrPermission }},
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
				for _, name := range []string{"mark", "bad", "sound"} {
					must.Succeed(t, from.Put(ctx, name, 0, []byte{1}))
				}
				_, err := archive.BackUp(ctx, to, from)
				finished := errors.Is(err, newsroom.ErrLost) && strings.Contains(err.Error(), "bad/0")
				if err == nil || finished != (c.request != "list") {
					t.Errorf("a backup gives %v", err)
				}
			})
		})
	}
}

// The bucket was lost with another cell, whose restore is run twice. This cell has yet to write its tenancy again.
func TestARestoreLocksNoCellThatItLeavesAloneOutOfTheArchive(t *testing.T) {
	virtual.Test(t, testARestoreLocksNoCellThatItLeavesAloneOutOfTheArchive)
}

func testARestoreLocksNoCellThatItLeavesAloneOutOfTheArchive(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	room := startMarked(t, folder)
	key := must.Get(room.Archive().Keep(ctx, []byte("history")))(t)
	must.Succeed(t, folder.Delete(ctx, "mark-0"))
	must.Succeed(t, archive.Reserve(ctx, folder, []wick.Cell{0, 1}))

	must.Succeed(t, archive.CheckMark(ctx, folder, room.Dir()))
	must.Get(room.Archive().Keep(ctx, []byte("more")))(t)
	must.Get(room.Archive().Fetch(ctx, key))(t)
	if room.Archive().Remove(ctx, key.Name()) == nil {
		t.Error("it deletes from an archive that may be another cluster's")
	}
	must.Succeed(t, archive.TakeOver(ctx, folder, room.Dir()))
	must.Succeed(t, room.Archive().Remove(ctx, key.Name()))
}

func TestAnOldVisitLocksNoCellOut(t *testing.T) {
	virtual.Test(t, testAnOldVisitLocksNoCellOut)
}

func testAnOldVisitLocksNoCellOut(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	must.Succeed(t, folder.Put(ctx, "mark", 0, []byte("lanternpost\n")))
	must.Succeed(t, archive.Reserve(ctx, folder, []wick.Cell{0}))
	room := startMarked(t, folder)
	must.Succeed(t, archive.TakeOver(ctx, folder, room.Dir()))
	must.Get(room.Archive().Keep(ctx, []byte("history")))(t)
	must.Succeed(t, os.Remove(room.Dir()+"/archive-is-marked"))
	probeOnce(t, room)
	must.Succeed(t, folder.Delete(ctx, "mark-0"))
	must.Succeed(t, archive.Reserve(ctx, folder, []wick.Cell{0}))
	must.Succeed(t, archive.CheckMark(ctx, folder, room.Dir()))
}

func TestARehearsalLocksNoCellOutOfAnArchiveThatHasLostItsTenancy(t *testing.T) {
	virtual.Test(t, testARehearsalLocksNoCellOutOfAnArchiveThatHasLostItsTenancy)
}

func testARehearsalLocksNoCellOutOfAnArchiveThatHasLostItsTenancy(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	probeOnce(t, r.Rooms[0])
	live := t.TempDir()
	must.Succeed(t, os.WriteFile(live+"/archive-is-marked", must.Get(os.ReadFile(r.Dir(0)+"/archive-is-marked"))(t), 0o600))
	rehearse := r.BackUp(0)
	must.Succeed(t, errors.Join(folder.Delete(ctx, "mark-0"), archive.Reserve(ctx, folder, []wick.Cell{0})))
	rehearse()
	probeOnce(t, r.Rooms[0])
	must.Succeed(t, archive.CheckMark(ctx, folder, live))

	must.Succeed(t, archive.TakeOver(ctx, folder, r.Dir(0)))
	must.Succeed(t, errors.Join(folder.Delete(ctx, "mark-0"), archive.Reserve(ctx, folder, []wick.Cell{0})))
	if archive.CheckMark(ctx, folder, live) == nil {
		t.Error("desks whose archive was taken over are let back in")
	}
}
