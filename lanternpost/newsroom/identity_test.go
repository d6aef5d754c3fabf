package newsroom_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// alarmed asks the first node as `wick cluster status` does.
func (s *scrubbed) alarmed(words string) func() bool {
	return func() bool { return strings.Contains(strings.Join(s.Rooms[0].Node().Troubles(), "\n"), words) }
}

func TestAnArchiveThatComesBackIsNotFilledUntilItHasCaughtUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 0)
		must.Succeed(t, s.Rooms[0].Archive().Claim(t.Context()))
		s.SetArchive(0, s.folders[0])
		s.Restart(0) // for too short a time to scrub
		s.keep()
		filling := make(chan struct{})
		s.restartOn(archive.Mirror(s.folders[0], hookedFolder{s.folders[1], func(_ context.Context, request string) error {
			if request == "list" {
				<-filling
			}
			return nil
		}}))
		defer close(filling)
		s.await("word of the filling", scrubEvery/2, s.alarmed("filled"))
		filling <- struct{}{}
		s.await("health", 2*scrubEvery, s.says(""))
		must.Get(s.folders[1].Get(t.Context(), s.kept.Name(), 0))(t)
	})
}

func TestADeskKeepsOutOfAnotherNewsroomsMirror(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 0)
		theirs := archive.Folder(t.TempDir())
		must.Succeed(t, startMarked(t, theirs).Close())
		before := files(string(theirs))
		logged := must.Get(theirs.Logs()[0].List(t.Context(), "log/0/", ""))(t)
		s.restartOn(archive.Mirror(theirs, s.folders[0]))
		if _, err := s.Rooms[0].Archive().Keep(t.Context(), nil); err == nil {
			t.Error("a part counts as stored")
		}
		s.await("alarm", 10*time.Second, s.alarmed("another newsroom's"))
		s.readsAll()
		if !slices.Equal(before, files(string(theirs))) || !slices.Equal(logged, must.Get(theirs.Logs()[0].List(t.Context(), "log/0/", ""))(t)) {
			t.Error("the desk has written there")
		}
	})
}

// A provider's rule for old objects takes the marks first.
func TestArchivesThatLoseOnlyTheirMarksAreKnownByTheirParts(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		s := startScrubbed(t, 1, 1)
		s.pauseNetwork()
		for _, f := range s.folders {
			must.Succeed(t, os.RemoveAll(string(f)+"/ma"))
		}
		s.Rooms[0].Archive().Claim(ctx) // so that it has noticed
		s.readsAll()
		s.await("marks", 3*scrubEvery, func() bool { return archive.CheckMark(ctx, s.folders[1], s.Dir(0)) == nil })
		s.keep()

		for _, f := range s.folders {
			must.Succeed(t, empty(f))
		}
		time.Sleep(5 * scrubEvery)
		if archive.CheckMark(ctx, s.mirror(), s.Dir(0)) == nil || s.says("no copy")() {
			t.Errorf("empty ones pass for the newsroom's, and the node says %q", s.Rooms[0].Troubles())
		}
	})
}

func TestAPartThatCannotBeReadIsNotLostAndFillsNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 0)
		var thawed atomic.Bool
		cold := hookedFolder{s.folders[0], func(_ context.Context, request string) error {
			if request == "get "+s.kept.Name() && !thawed.Load() {
				return fs.ErrPermission
			}
			return nil
		}}
		added := archive.Folder(t.TempDir())
		s.restartOn(archive.Mirror(cold, added))
		s.await("alarm", 6*scrubEvery, s.alarmed("cannot be read"))
		if s.says("no copy")() || archive.CheckMark(t.Context(), added, s.Dir(0)) == nil {
			t.Errorf("the new one passes for filled, or the node says too much: %q", s.Rooms[0].Troubles())
		}
		thawed.Store(true)
		s.await("health", 6*scrubEvery, s.says(""))
		must.Get(added.Get(t.Context(), s.kept.Name(), 0))(t)
	})
}

func TestDamageThatAnotherCellReadsIsMended(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		s := &scrubbed{t: t, folders: [2]archive.Folder{archive.Folder(t.TempDir()), archive.Folder(t.TempDir())}}
		s.Rig = rig.StartCells(t, 2, 1, newsroom.Config{Archive: s.mirror()})
		for _, room := range s.Rooms {
			must.Succeed(t, room.Archive().Claim(ctx))
			go room.Archive().Scrub(ctx, archive.Keeper{Prefix: "kept/", Key: func(e intake.Entry) archive.Key { return archive.Key(e.Value) }}, archive.ScrubEvery)
		}
		s.keep()
		damaged := archive.Part{Name: s.kept.Name()}
		must.Succeed(t, errors.Join(os.Truncate(pathOf(s.folders[0], damaged), 9), os.Truncate(pathOf(s.folders[1], damaged), 9)))
		if _, err := s.Rooms[1].Archive().Fetch(ctx, s.kept); !errors.Is(err, archive.ErrLost) {
			t.Fatal(err)
		}
		s.await("alarm before the scrub's own reading", archive.ScrubEvery/2, s.alarmed("no copy"))
	})
}

func TestARottenMarkIsMendedInTheNextPass(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 1)
		s.pauseNetwork()
		time.Sleep(3 * scrubEvery) // the first pass writes every mark
		for _, f := range s.folders {
			must.Succeed(t, os.WriteFile(string(f)+"/ma/mark/0", []byte("rotten"), 0o600))
			s.await("its mark", 3*scrubEvery, func() bool { return archive.CheckNamed(t.Context(), f, s.Address) == nil })
		}
	})
}
