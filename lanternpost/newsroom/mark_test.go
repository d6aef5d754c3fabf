package newsroom_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAnotherArchiveIsRefusedUntilAllHasBeenCopiedToIt(t *testing.T) {
	t.Parallel()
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
	testnet.Eventually(t, "none is not the archive", func() bool { return newsroom.CheckMark(ctx, nil, r.Dir(0)) != nil })

	old := folder + "-old"
	must.Succeed(t, errors.Join(os.Rename(string(folder), string(old)), os.Mkdir(string(folder), 0o700)))
	if _, err := room.Keep(ctx, []byte("more")); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("keeping more there: %v", err)
	}
	refused := func() {
		t.Helper()
		if err := newsroom.CheckMark(ctx, folder, r.Dir(0)); !errors.Is(err, newsroom.ErrOtherArchive) {
			t.Errorf("the check says %v", err)
		}
		if got := kinds(t, room, c.ID); got != "uuu" {
			t.Errorf("editors see %q, want it all unavailable, and nothing lost", got)
		}
	}
	refused()
	if _, err := newsroom.Copy(ctx, old, folder, true); err == nil {
		t.Error("it passes for something to back up")
	}
	must.Get(newsroom.Copy(ctx, folder, old, false))(t)
	refused()
	if again := must.Get(newsroom.Copy(ctx, folder, old, true))(t); again > 0 {
		t.Errorf("%d parts were copied twice", again)
	}
	agree(t, room, c.Source, c.source, c.editor)
	download(t, room, c.ID, 0, content)
}

// A vanishingFolder is gone by the time that it is listed, as when its disk is unmounted.
type vanishingFolder struct{ newsroom.Folder }

func (f vanishingFolder) Parts(ctx context.Context) iter.Seq2[newsroom.Part, error] {
	os.RemoveAll(string(f.Folder))
	return f.Folder.Parts(ctx)
}

func TestAnArchiveThatVanishesDoesNotPassForCopied(t *testing.T) {
	from := vanishingFolder{newsroom.Folder(t.TempDir())}
	must.Succeed(t, from.Put(t.Context(), "mark", 0, []byte{1}))
	if _, err := newsroom.Copy(t.Context(), newsroom.Folder(t.TempDir()), from, true); err == nil {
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

func (f hookedFolder) Parts(ctx context.Context) iter.Seq2[newsroom.Part, error] {
	if err := f.before(ctx, "list"); err != nil {
		return func(yield func(newsroom.Part, error) bool) { yield(newsroom.Part{}, err) }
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
	testnet.Eventually(t, "the archive is marked", func() bool { return newsroom.CheckMark(ctx, nil, room.Dir()) != nil })
	stop()
	<-done
}

func startMarked(t *testing.T, archive newsroom.Archive) *newsroom.Newsroom {
	room := rig.Start(t, 1, 0, newsroom.Config{Archive: archive}).Rooms[0]
	probeOnce(t, room)
	return room
}

func TestAnotherNewsroomsArchiveIsRefused(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	ours := newsroom.Folder(t.TempDir())
	theirs := newsroom.Folder(t.TempDir())
	must.Succeed(t, ours.Put(ctx, "mark", 0, []byte("lanternpost\n"))) // as an earlier release wrote it
	room := startMarked(t, ours)
	startMarked(t, theirs)
	if newsroom.CheckMark(ctx, theirs, room.Dir()) == nil {
		t.Error("the check passes it")
	}
	if _, err := newsroom.Copy(ctx, theirs, ours, true); err == nil {
		t.Error("a restore takes it from its own newsroom")
	}
	if _, err := rig.Start(t, 1, 0, newsroom.Config{Archive: theirs}).Rooms[0].Keep(ctx, []byte("more")); err == nil {
		t.Error("a new newsroom uses it")
	}
	backup := newsroom.Folder(t.TempDir())
	must.Get(newsroom.BackUp(ctx, backup, ours))(t)
	if newsroom.CheckMark(ctx, backup, room.Dir()) == nil {
		t.Error("a desk may use its backup's copy, and delete from it")
	}
}

// The two copies take turns to run here, since they have one identity.
func TestARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	original := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	restored := original
	restored.Dir = t.TempDir()
	run := func(cfg intake.Config, archive newsroom.Archive, use func(*newsroom.Newsroom)) {
		room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: archive}))(t)
		defer room.Close()
		use(room)
	}
	live := newsroom.Folder(t.TempDir())
	var backup bytes.Buffer
	var key newsroom.Key
	run(original, live, func(room *newsroom.Newsroom) {
		probeOnce(t, room)
		key = must.Get(room.Keep(ctx, []byte("history")))(t)
		admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(original))(t)))(t)
		defer admin.Close()
		must.Succeed(t, admin.Backup(ctx, &backup))
	})
	restore := func() {
		restored.Dir = t.TempDir()
		must.Succeed(t, replica.Restore(ctx, must.Get(spoolconfig.Of(restored))(t), bytes.NewReader(backup.Bytes())))
	}
	// untilTenant has a node probe until it has read back a tenancy of its own.
	untilTenant := func(cfg intake.Config) {
		probing, stop := context.WithTimeout(ctx, time.Minute)
		defer stop()
		run(cfg, hookedFolder{live, func(_ context.Context, request string) error {
			if request == "put mark-0" {
				stop()
			}
			return nil
		}}, func(room *newsroom.Newsroom) { room.ProbeArchive(probing) })
	}
	removesNothing := func(room *newsroom.Newsroom) {
		if room.Remove(ctx, key.Name()) == nil {
			t.Fatal("the rehearsal has deleted from the live archive")
		}
	}

	restore()
	run(restored, live, removesNothing)
	untilTenant(restored)
	run(restored, live, removesNothing)
	untilTenant(original)
	run(restored, live, func(room *newsroom.Newsroom) {
		if _, err := room.Keep(ctx, nil); err == nil {
			t.Error("the rehearsal goes on using an archive that has been taken back")
		}
	})

	own := newsroom.Folder(t.TempDir())
	must.Get(newsroom.Copy(ctx, own, live, true))(t)
	run(restored, own, func(room *newsroom.Newsroom) { probeOnce(t, room) })
	if newsroom.CheckMark(ctx, own, original.Dir) == nil {
		t.Error("the rehearsal's archive passes for the live one")
	}
	must.Succeed(t, newsroom.EndTenancies(ctx, own))
	must.Succeed(t, errors.Join(newsroom.CheckMark(ctx, own, original.Dir), newsroom.CheckMark(ctx, live, original.Dir)))

	restore() // in earnest: the original never answers
	run(restored, live, func(room *newsroom.Newsroom) {
		probeOnce(t, room)
		must.Succeed(t, room.Remove(ctx, key.Name()))
	})
}

func TestADeskThatStillRunsReliesOnNothingThatAMoveMisses(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	old := newsroom.Folder(t.TempDir())
	successor := newsroom.Folder(t.TempDir())
	room := startMarked(t, struct{ newsroom.Archive }{old}) // as a bucket is no folder
	var kept []newsroom.Key
	keep := func(context.Context, string) error {
		if key, err := room.Keep(ctx, []byte("history")); err == nil {
			kept = append(kept, key)
		}
		return nil
	}
	keep(ctx, "")
	must.Get(newsroom.Move(ctx, successor, hookedFolder{old, func(ctx context.Context, request string) error {
		if request == "get mark" {
			return keep(ctx, request)
		}
		return nil
	}}))(t)
	keep(ctx, "")
	for _, key := range kept {
		must.Get(successor.Get(ctx, key.Name(), 0))(t)
	}
}

func TestARemovalFromAFolderThatIsNotMountedIsNotDone(t *testing.T) {
	t.Parallel()
	folder := newsroom.Folder(t.TempDir())
	room := startMarked(t, folder)
	key := must.Get(room.Keep(t.Context(), []byte("history")))(t)
	must.Succeed(t, errors.Join(os.Rename(string(folder), string(folder)+"-disk"), os.Mkdir(string(folder), 0o700)))
	if room.Remove(t.Context(), key.Name()) == nil {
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
				_, err := newsroom.BackUp(ctx, to, from)
				finished := errors.Is(err, newsroom.ErrLost) && strings.Contains(err.Error(), "bad/0")
				if err == nil || finished != (c.request != "list") {
					t.Errorf("a backup gives %v", err)
				}
				if _, err := newsroom.Move(ctx, to, from); err == nil || errors.Is(err, newsroom.ErrLost) {
					t.Errorf("a move ends without what may be sound: %v", err)
				}
			})
		})
	}
}

func TestAMoveLeavesBehindWhatWasDeletedBetweenItsRuns(t *testing.T) {
	ctx := t.Context()
	old := newsroom.Folder(t.TempDir())
	successor := newsroom.Folder(t.TempDir())
	deleted := newsroom.Key{1}.Name()
	kept := newsroom.Key{2}.Name()
	must.Succeed(t, errors.Join(old.Put(ctx, "mark", 0, nil), old.Put(ctx, deleted, 1, nil), old.Put(ctx, kept, 1, nil), successor.Put(ctx, "photos", 1, nil)))
	must.Get(newsroom.Copy(ctx, successor, old, false))(t)
	must.Succeed(t, old.Delete(ctx, deleted))
	must.Get(newsroom.Move(ctx, successor, old))(t)
	if names := must.Get(newsroom.ListNames(ctx, successor))(t); names[deleted] || !names[kept] || !names["photos"] {
		t.Errorf("the new archive has %v", names)
	}
}
