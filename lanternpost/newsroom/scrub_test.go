package newsroom_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// scrubSeeds draws more faults; the gain was not measured. It is low because each seed takes seconds. Raise it after a change
// to the scrub. See journal/two-archives.md.
var scrubSeeds = flag.Int("scrub-seeds", 1, "how many stories of faults in the archives to draw")

// scrubEvery is shorter than a desk's, since each virtual second costs.
const scrubEvery = time.Second

// A scrubbed newsroom has two folders, and remembers what must be in them.
type scrubbed struct {
	*rig.Rig
	t         *testing.T
	folders   [2]archive.Folder
	beforePut atomic.Pointer[func(name string)]
	talks     []*talk
	documents map[*talk][]byte
	kept      archive.Key
	paused    bool // the network
}

// A tappedFolder lets a test act just before a part is put.
type tappedFolder struct {
	archive.Folder
	s *scrubbed
}

func (f tappedFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if before := f.s.beforePut.Load(); before != nil {
		(*before)(name)
	}
	return f.Folder.Put(context.WithoutCancel(ctx), name, n, part)
}

// startScrubbed stores some conversations, and one thing of the desk's.
func startScrubbed(t *testing.T, nodes, conversations int) *scrubbed {
	s := &scrubbed{t: t, folders: [2]archive.Folder{archive.Folder(t.TempDir()), archive.Folder(t.TempDir())}, documents: map[*talk][]byte{}}
	s.Rig = rig.Start(t, nodes, 0, newsroom.Config{Archive: s.mirror(), FoldAfter: time.Millisecond})
	for node := range nodes {
		s.serve(node)
	}
	for range conversations {
		s.add()
	}
	s.keep()
	s.await("health", 0, s.says(""))
	return s
}

// keep replaces what the desk keeps.
func (s *scrubbed) keep() {
	ctx := s.t.Context()
	s.kept = must.Get(s.Rooms[0].Archive().Keep(ctx, []byte("lines")))(s.t)
	e := must.Get(s.Rooms[0].Node().Get(ctx, "kept/1"))(s.t)
	must.Succeed(s.t, s.Rooms[0].Node().Swap(ctx, intake.Entry{Key: "kept/1", Version: e.Version, Value: s.kept[:]}))
	if e.Value != nil {
		must.Succeed(s.t, s.Rooms[0].Archive().Remove(ctx, archive.Key(e.Value).Name()))
	}
}

func (s *scrubbed) mirror() archive.Archive {
	return archive.Mirror(tappedFolder{s.folders[0], s}, tappedFolder{s.folders[1], s})
}

// serve runs what a desk would, until the node stops.
func (s *scrubbed) serve(node int) {
	room := s.Rooms[node]
	ctx, stop := context.WithCancel(s.t.Context())
	go func() {
		defer stop()
		room.Node().Wait()
	}()
	go room.Watch(ctx)
	go room.ProbeArchive(ctx)
	go room.Archive().Scrub(ctx, archive.Keeper{Prefix: "kept/", Key: func(e intake.Entry) archive.Key { return archive.Key(e.Value) }}, scrubEvery)
}

// pauseNetwork saves the cost of its cover, until a node must start and so needs a view.
func (s *scrubbed) pauseNetwork() {
	s.StopNetwork()
	s.paused = true
}

func (s *scrubbed) restartOn(a archive.Archive) {
	if s.paused {
		s.StartNetwork()
		s.paused = false
	}
	for node := range s.Rooms {
		s.SetArchive(node, a)
		s.Restart(node)
		s.serve(node)
	}
}

// add makes a conversation with a document of two parts, and folded history.
func (s *scrubbed) add() *talk {
	c := &talk{Source: s.Begin(), t: s.t}
	s.documents[c] = upload(s.t, c.Source, format.PartSize+1)
	c.exchange(s.Rooms[0])
	c.fold(s.Rooms[0])
	agree(s.t, s.Rooms[0], c.Source, c.source, c.editor)
	c.Close()
	s.talks = append(s.talks, c)
	return c
}

// parts lists the documents, segments and kept things in a folder.
func (s *scrubbed) parts(f archive.Folder) (parts []archive.Part) {
	for part, err := range f.Parts(s.t.Context()) {
		must.Succeed(s.t, err)
		if part.Name == strings.ToUpper(part.Name) {
			parts = append(parts, part)
		}
	}
	return parts
}

func pathOf(f archive.Folder, p archive.Part) string {
	return filepath.Join(string(f), p.Name[:2], p.Name, fmt.Sprint(p.Number))
}

func (s *scrubbed) readsAll() {
	s.t.Helper()
	for _, room := range s.Rooms {
		for _, c := range s.talks {
			download(s.t, room, c.ID, 0, s.documents[c])
			if got := kinds(s.t, room, c.ID); strings.ContainsAny(got, "lu") || len(got) != 3 {
				s.t.Errorf("editors see %q", got)
			}
		}
		must.Get(room.Archive().Fetch(s.t.Context(), s.kept))(s.t)
	}
}

// says asks whether every node has a trouble with these words, or for "" whether none has any.
func (s *scrubbed) says(words string) func() bool {
	return func() bool {
		return !slices.ContainsFunc(s.Rooms, func(room *newsroom.Newsroom) bool {
			said := strings.Join(room.Archive().Troubles(), "\n")
			return !strings.Contains(said, words) || words == "" && said != ""
		})
	}
}

func (s *scrubbed) await(what string, patience time.Duration, ok func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(scrubEvery / 10) {
		if time.Now().After(deadline) {
			s.t.Fatalf("no %s within %v; the first node says %q", what, patience, s.Rooms[0].Troubles())
		}
	}
}

func empty(f archive.Folder) error {
	aside := string(f) + fmt.Sprint("-", rand.Int())
	return errors.Join(os.Rename(string(f), aside), os.MkdirAll(string(f), 0o700))
}

// The invariant: whichever one archive is emptied, damaged or put back, every node raises the alarm with no read to prompt it,
// all that was stored can be read throughout, nothing deleted spreads, and soon the other archive can be lost instead.
func TestEitherArchiveCanBeEmptiedDamagedOrPutBack(t *testing.T) {
	for seed := range uint64(*scrubSeeds) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { drawArchiveFaults(t, rand.New(rand.NewPCG(seed, 71))) })
	}
}

func drawArchiveFaults(t *testing.T, random *rand.Rand) {
	ctx := t.Context()
	s := startScrubbed(t, 3, 2)
	s.pauseNetwork()
	var deleted []archive.Part
	faults := []func(f archive.Folder, p archive.Part) error{
		func(f archive.Folder, _ archive.Part) error { return empty(f) },
		func(f archive.Folder, p archive.Part) error { return os.Remove(pathOf(f, p)) },
		func(f archive.Folder, p archive.Part) error { return os.Truncate(pathOf(f, p), 9) },
		func(f archive.Folder, p archive.Part) error { // which fails to be read, as a bad sector does
			return errors.Join(os.Remove(pathOf(f, p)), os.Symlink(pathOf(f, p), pathOf(f, p)))
		},
		func(f archive.Folder, p archive.Part) error { // with a checksum that fits
			part := must.Get(f.Get(ctx, p.Name, p.Number))(t)
			part[random.IntN(len(part))]++
			return f.Put(ctx, p.Name, p.Number, part)
		},
		func(f archive.Folder, _ archive.Part) error {
			then := map[archive.Part][]byte{}
			for _, p := range s.parts(f) {
				then[p] = must.Get(f.Get(ctx, p.Name, p.Number))(t)
			}
			must.Succeed(t, s.Rooms[0].Delete(ctx, s.talks[0].ID))
			s.talks = s.talks[1:]
			s.keep()
			for _, p := range s.parts(f) {
				if then[p] == nil {
					must.Succeed(t, f.Delete(ctx, p.Name))
				}
			}
			for p, part := range then {
				if _, err := f.Get(ctx, p.Name, p.Number); err != nil {
					deleted = append(deleted, p)
					must.Succeed(t, f.Put(ctx, p.Name, p.Number, part))
				}
			}
			return nil
		},
	}
	side := random.IntN(2)
	for _, fault := range random.Perm(len(faults)) {
		side = 1 - side
		other := s.folders[1-side]
		hadDeleted := len(deleted)
		parts := slices.DeleteFunc(s.parts(s.folders[side]), func(p archive.Part) bool { return slices.Contains(deleted, p) })
		t.Logf("fault %d strikes archive %d", fault, side)
		must.Succeed(t, faults[fault](s.folders[side], parts[random.IntN(len(parts))]))
		if random.IntN(3) == 0 {
			s.readsAll()
		}
		s.await("alarm", 6*scrubEvery, s.says("archive"))
		s.readsAll()
		s.await("health", 15*scrubEvery, s.says(""))
		for _, p := range deleted[hadDeleted:] {
			if _, err := other.Get(ctx, p.Name, p.Number); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a deleted part has come back to the sound archive: %v", err)
			}
		}
	}
	s.restartOn(s.folders[side])
	s.readsAll()
}

func TestAPartWithNoCopyFailsHealthUntilItIsBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 1)
		s.pauseNetwork()
		p := s.parts(s.folders[0])[0]
		part := must.Get(s.folders[0].Get(t.Context(), p.Name, p.Number))(t)
		for _, f := range s.folders {
			must.Succeed(t, os.Truncate(pathOf(f, p), 9))
		}
		s.await("alarm", 6*scrubEvery, s.says("no copy"))
		s.restartOn(s.mirror())
		for range 20 {
			time.Sleep(scrubEvery / 2)
			s.await("lasting alarm", 0, s.says("no copy"))
		}
		must.Succeed(t, s.folders[1].Put(t.Context(), p.Name, p.Number, part))
		s.await("health", 15*scrubEvery, s.says(""))
		s.restartOn(s.folders[0])
		s.readsAll()
	})
}

func TestAMendBringsBackNothingThatIsDeletedUnderIt(t *testing.T) {
	for _, killed := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("killed=", killed), func(t *testing.T) {
			s := startScrubbed(t, 1, 1)
			s.pauseNetwork()
			victim := slices.DeleteFunc(s.parts(s.folders[0]), func(p archive.Part) bool { return p.Name == s.kept.Name() })[0]
			mending := make(chan struct{})
			overtaken := make(chan struct{})
			s.beforePut.Store(new(func(name string) {
				if name == victim.Name {
					close(mending)
					<-overtaken
				}
			}))
			must.Succeed(t, os.Remove(pathOf(s.folders[0], victim)))
			<-mending
			must.Succeed(t, s.Rooms[0].Delete(t.Context(), s.talks[0].ID))
			onlyKept := func() bool { return len(s.parts(s.folders[0])) == 1 && len(s.parts(s.folders[1])) == 1 }
			s.await("deletion", time.Minute, onlyKept)
			if killed {
				s.Stop(0)
			}
			close(overtaken)
			time.Sleep(time.Second)
			if killed {
				s.restartOn(s.mirror())
			}
			s.await("second deletion", time.Minute, onlyKept)
		})
	}
}

func TestAnArchiveIsReplacedByAddingOneAndDroppingTheOther(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 1)
		added := archive.Folder(t.TempDir())
		filling := make(chan struct{})
		s.beforePut.Store(new(func(name string) {
			if name == s.kept.Name() {
				<-filling
			}
		}))
		s.restartOn(archive.Mirror(tappedFolder{added, s}, s.folders[0]))
		s.await("word of the filling", 10*time.Second, s.says("filled"))
		s.add()
		s.readsAll()
		if err := archive.CheckMark(t.Context(), added, s.Dir(0)); !errors.Is(err, archive.ErrOtherArchive) {
			t.Errorf("the old one may be dropped too soon: %v", err)
		}
		close(filling)
		s.await("health", 20*time.Second, s.says(""))
		must.Succeed(t, archive.CheckMark(t.Context(), added, s.Dir(0)))
		s.restartOn(added)
		s.readsAll()
	})
}

// A hungFolder answers nothing while it is told not to.
type hungFolder struct {
	archive.Folder
	hung *atomic.Bool
}

func (f hungFolder) wait(ctx context.Context) error {
	for f.hung.Load() && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

func (f hungFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if err := f.wait(ctx); err != nil {
		return nil, err
	}
	return f.Folder.Get(ctx, name, n)
}

func (f hungFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if err := f.wait(ctx); err != nil {
		return err
	}
	return f.Folder.Put(ctx, name, n, part)
}

func TestWhileOneArchiveHangsReadsGoOnAndReceiptsAndFoldingWait(t *testing.T) {
	for side := range 2 {
		virtual.Run(t, fmt.Sprint(side), func(t *testing.T) {
			s := startScrubbed(t, 1, 1)
			var hung atomic.Bool
			copies := []archive.Archive{s.folders[0], s.folders[1]}
			copies[side] = hungFolder{s.folders[side], &hung}
			s.restartOn(archive.Mirror(copies...))
			hung.Store(true)
			began := time.Now()
			s.readsAll()
			if took := time.Since(began); took > time.Second {
				t.Errorf("reading took %v", took)
			}
			room := s.Rooms[0]
			c := &talk{Source: s.Begin(), t: t}
			c.exchange(room)
			content := upload(t, c.Source, 1000)
			brief, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			if c.WaitSent(brief) == nil && document(t, room, c.ID, 0).Document.Saved > 0 {
				t.Error("a document is saved in one archive")
			}
			if got := kinds(t, room, c.ID); strings.ContainsAny(got, "lu") || !room.Archive().Failing() {
				t.Errorf("editors see %q, and the node says %q", got, room.Troubles())
			}
			hung.Store(false)
			c.fold(room)
			s.await("document", time.Minute, func() bool { return document(t, room, c.ID, 0).Document.Saved == 1000 })
			s.restartOn(s.folders[side])
			download(t, s.Rooms[0], c.ID, 0, content)
			agree(t, s.Rooms[0], c.Source, c.source, c.editor)
		})
	}
}

func TestOneDamagedPartHasAllTheRestRead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startScrubbed(t, 1, 0)
		s.pauseNetwork()
		const count = 100
		for i := range count {
			key := must.Get(s.Rooms[0].Archive().Keep(t.Context(), nil))(t)
			must.Succeed(t, s.Rooms[0].Node().Swap(t.Context(), intake.Entry{Key: fmt.Sprint("kept/more-", i), Value: key[:]}))
		}
		parts := s.parts(s.folders[1])
		for _, p := range parts {
			must.Succeed(t, os.Truncate(pathOf(s.folders[1], p), 9))
		}
		s.await("alarm", 6*scrubEvery, s.says("archive"))
		s.await("mending", 25*scrubEvery, func() bool { // the usual pace would take 40
			s.await("lasting alarm", 0, s.says("archive"))
			return !slices.ContainsFunc(parts, func(p archive.Part) bool { return must.Get(os.Stat(pathOf(s.folders[1], p)))(t).Size() == 9 })
		})
		s.restartOn(s.mirror())
		s.await("alarm after a restart", scrubEvery, s.says("archive"))
	})
}
