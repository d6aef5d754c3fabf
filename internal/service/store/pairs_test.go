package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// Each story takes some seconds of a core. Use hundreds after a change to the guard or to the list. See journal/the-list-without-notes.md.
var (
	drawnStories = flag.Uint64("pairs", 4, "how many stories TestPairsAndTriplesOfFaults draws")
	firstStory   = flag.Uint64("pairs-from", 1, "the seed of the first")
)

const (
	// servesWithin is from the fault that leaves a cell able to serve. Copies of disks first listen for 30 s.
	servesWithin = 15 * time.Second
	// listsWithin is how long a bare majority takes to list itself. One of it that crashes sooner leaves nobody to vouch.
	listsWithin = 400 * time.Millisecond
	// noticedWithin is how long a cell takes to make do without an archive, or to take a desk back.
	noticedWithin = 12 * time.Second
)

// A desk is one node of a cellUnderFaults.
type desk struct {
	cfg   Config
	link  *storetest.Cutter // of its present run
	store atomic.Pointer[Store]
	stop  func()
	old   string // a copy of its disk
}

// A cellUnderFaults has three or five desks and two archives, and a writer at each desk.
type cellUnderFaults struct {
	t        *testing.T
	desks    []*desk
	archives []*storetest.Archive

	mu        sync.Mutex
	confirmed []string
}

func newCellUnderFaults(t *testing.T, size int) *cellUnderFaults {
	c := &cellUnderFaults{t: t, archives: []*storetest.Archive{{Name: "a"}, {Name: "b"}}}
	c.archives[0].Delay.Store(int64(20 * time.Millisecond))
	c.archives[1].Delay.Store(int64(80 * time.Millisecond))
	for i, cfg := range create(t, size) {
		cfg.Service = archivelog.NewSecret([32]byte{7}, 0).Address()
		cfg.Archives = []archivelog.Archive{c.archives[0], c.archives[1]}
		cfg.Log = slog.New(slog.NewTextHandler(t.Output(), nil)).With("desk", i)
		c.desks = append(c.desks, &desk{cfg: cfg})
	}
	t.Cleanup(func() { c.crash(c.desks...) })
	c.start(c.desks...)
	c.expectServing(c.desks...)
	c.crash(c.desks...)
	for _, d := range c.desks {
		d.old = t.TempDir()
		must.Succeed(t, os.CopyFS(d.old, os.DirFS(d.cfg.Dir)))
	}
	return c
}

// age lets the cell confirm and archive writes that the copies of its disks lack.
func (c *cellUnderFaults) age() {
	c.start(c.desks...)
	c.expectServing(c.desks...)
	time.Sleep(3 * time.Second)
}

func (c *cellUnderFaults) start(desks ...*desk) {
	for _, d := range desks {
		d.link = new(storetest.Cutter)
		cfg := d.cfg
		cfg.Dial = d.link.Dial
		cfg.Listen = d.link.Listen
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		d.stop = func() {
			cancel()
			running.Wait()
		}
		running.Go(func() {
			s, err := Open(ctx, cfg)
			if err != nil {
				c.t.Log("did not open:", err)
				return
			}
			opened := time.Now()
			s.Log().HeedNetwork(func() time.Time { return opened })
			d.store.Store(s)
			c.keepWriting(ctx, s)
			d.store.Store(nil)
			s.Close()
		})
	}
}

func (c *cellUnderFaults) keepWriting(ctx context.Context, s *Store) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		key := fmt.Sprint("w/", rand.Uint64())
		if s.Swap(ctx, Change{Key: key, Value: []byte(s.cfg.Address)}, 0) == nil {
			c.mu.Lock()
			c.confirmed = append(c.confirmed, key)
			c.mu.Unlock()
		}
	}
}

// crash cuts the desks off first, so that none says anything on its way out.
func (c *cellUnderFaults) crash(desks ...*desk) {
	var stopping sync.WaitGroup
	for _, d := range desks {
		d.link.Cut.Store(true)
	}
	for _, d := range desks {
		stopping.Go(d.stop)
	}
	stopping.Wait()
}

// putBack gives a stopped desk its old disk.
func (c *cellUnderFaults) putBack(d *desk) {
	d.cfg.Dir = c.t.TempDir()
	must.Succeed(c.t, os.CopyFS(d.cfg.Dir, os.DirFS(d.old)))
}

// expectServing wants each desk to take a write soon, and to have all that were ever confirmed.
func (c *cellUnderFaults) expectServing(desks ...*desk) { c.expectServingIn(servesWithin, desks...) }

func (c *cellUnderFaults) expectServingIn(patience time.Duration, desks ...*desk) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	for _, d := range desks {
		for d.store.Load() == nil && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		s := d.store.Load()
		if s == nil || s.Swap(ctx, Change{Key: fmt.Sprint("probe/", rand.Uint64()), Value: []byte{1}}, 0) != nil {
			c.t.Fatalf("desk %d does not serve", slices.Index(c.desks, d))
		}
		c.mu.Lock()
		confirmed := slices.Clone(c.confirmed)
		c.mu.Unlock()
		entries, _, err := s.Range(ctx, "w/", "", 0)
		must.Succeed(c.t, err)
		for _, key := range confirmed {
			if _, found := slices.BinarySearchFunc(entries, key, func(e Entry, key string) int { return strings.Compare(e.Key, key) }); !found {
				c.t.Fatalf("desk %d lacks the confirmed write %s", slices.Index(c.desks, d), key)
			}
		}
	}
}

func (c *cellUnderFaults) admin() *replica.Admin {
	admin := must.Get(replica.NewAdmin(Config{Key: testKey, Address: c.desks[0].cfg.Address, Peers: c.desks[0].cfg.Peers}))(c.t)
	c.t.Cleanup(admin.Close)
	return admin
}

// proceedWithout does as the manual says once all the other desks have restarted on sound disks. It returns at once,
// so that the time which the operator takes counts towards any limit. end takes the word back, so that it excuses no later fault.
func (c *cellUnderFaults) proceedWithout(lost ...*desk) (end func()) {
	c.crash(lost...)
	admin := c.admin()
	ctx, cancel := context.WithCancel(c.t.Context())
	var operator sync.WaitGroup
	c.t.Cleanup(operator.Wait)
	operator.Go(func() {
		for ctx.Err() == nil && errors.Is(admin.Proceed(ctx), replica.ErrNoneWaits) {
			time.Sleep(time.Second)
		}
	})
	return func() {
		cancel()
		operator.Wait()
		const noneIsOff peer.Method[[]string, peer.None] = "wick.proceed/2"
		for _, d := range c.desks {
			if s := d.store.Load(); s != nil {
				must.Get(noneIsOff.Ask(patient(c.t), s.replica.Peers().Apart(d.cfg.Address), nil))(c.t)
			}
		}
	}
}

// expectWaiting wants some desk's status to say something, and no write to be confirmed meanwhile.
func (c *cellUnderFaults) expectWaiting(words string) *replica.Admin {
	c.t.Helper()
	admin := c.admin()
	eventually(c.t, "a desk to say "+words, func() bool {
		return slices.ContainsFunc(admin.Status(c.t.Context()), func(n replica.NodeStatus) bool { return strings.Contains(n.Waiting, words) })
	})
	before := c.writes()
	time.Sleep(5 * time.Second)
	if c.writes() != before {
		c.t.Fatal("the cell serves, and should wait")
	}
	return admin
}

func (c *cellUnderFaults) writes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.confirmed)
}

// leaderFirst orders the desks so.
func (c *cellUnderFaults) leaderFirst() (first, second, third *desk) {
	at := slices.IndexFunc(c.desks, func(d *desk) bool { return d.store.Load().replica.Leading() })
	return c.desks[at], c.desks[(at+1)%3], c.desks[(at+2)%3]
}

func (c *cellUnderFaults) setArchives(down bool) {
	for _, a := range c.archives {
		a.Down.Store(down)
	}
}

// Each story loses a minority for good, and then strikes the rest once or twice, within what the fault model rides out.
// If all the rest restart at once, or one before they are listed, that takes an operator's command.
func TestPairsAndTriplesOfFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstStory; seed < *firstStory+*drawnStories; seed++ {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { drawFaults(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func drawFaults(t *testing.T, rng *rand.Rand) {
	size := []int{3, 3, 3, 5}[rng.IntN(4)]
	c := newCellUnderFaults(t, size)
	c.age()
	order := slices.Clone(c.desks)
	rng.Shuffle(size, func(i, j int) { order[i], order[j] = order[j], order[i] })
	lost := order[:size/2]
	rest := order[size/2:]
	patience := servesWithin
	wentBack := false
	type fault struct {
		name   string
		strike func()
	}
	draw := func(faults ...fault) {
		f := faults[rng.IntN(len(faults))]
		t.Log("fault:", f.name)
		f.strike()
	}
	pause := func() (took time.Duration) {
		took = []time.Duration{0, 150, 400, 700, 3000}[rng.IntN(5)] * time.Millisecond
		time.Sleep(took)
		return took
	}
	sudden := false // the cell has not served since the minority was lost
	cutOff := func() {
		sudden = true
		for _, d := range lost {
			d.link.Cut.Store(true)
		}
	}
	var dying sync.WaitGroup // a desk that is cut off takes a while to stop, and the next fault must not wait for that
	defer dying.Wait()
	die := func() {
		cutOff()
		dying.Go(func() { c.crash(lost...) })
	}
	one := func() *desk { return rest[rng.IntN(len(rest))] }
	restart := func(desks ...*desk) {
		c.crash(desks...)
		pause()
		c.start(desks...)
	}
	failArchive := func() { c.archives[rng.IntN(2)].Hung.Store(true) }

	draw(fault{"a minority dies", die},
		fault{"a minority is cut off, and still reaches the archives", cutOff},
		fault{"the power fails, and a minority never returns", func() {
			c.crash(c.desks...)
			c.start(rest...)
			defer c.proceedWithout(lost...)()
			c.expectServing(rest...)
		}},
		fault{"a minority is lost with an archive", func() {
			failArchive()
			c.crash(lost...)
			c.expectServing(rest...)
			time.Sleep(noticedWithin)
			patience += 10 * time.Second // each start waits for the word of the archive that hangs
		}})
	for range 1 + rng.IntN(2) {
		tooSoon := pause() < listsWithin && sudden
		sudden = false
		var endWord func()
		draw(fault{"another crashes", func() { restart(one()) }},
			fault{"all the rest crash", func() {
				restart(rest...)
				endWord = c.proceedWithout(lost...)
			}},
			fault{"another is cut off for a while", func() {
				d := one()
				d.link.Cut.Store(true)
				pause()
				restart(d) // a cut breaks this rig's connections for good
			}},
			fault{"another comes back on an old disk", func() {
				if d := one(); !wentBack {
					wentBack = true
					c.crash(d)
					c.putBack(d)
					c.start(d)
				}
			}})
		if tooSoon && endWord == nil {
			c.expectWaiting("wick cluster proceed")
			if wentBack { // so no operator can give his word
				break
			}
			endWord = c.proceedWithout(lost...)
		}
		c.expectServingIn(patience, rest...)
		if endWord != nil {
			endWord()
		}
	}
	t.Log("all is mended")
	for _, a := range c.archives {
		a.Hung.Store(false)
	}
	restart(lost...)
	c.expectServingIn(patience, c.desks...)
}

func TestADeadDeskIsLeftOutWithinASecond(t *testing.T) {
	t.Parallel()
	for victim, role := range []string{"leader", "follower"} {
		virtual.Run(t, role, func(t *testing.T) {
			c := newCellUnderFaults(t, 3)
			c.age()
			leader, follower, survivor := c.leaderFirst()
			[]*desk{leader, follower}[victim].link.Cut.Store(true)
			began := time.Now()
			c.expectServingIn(time.Second, survivor)
			t.Log("writes waited for", time.Since(began))
		})
	}
}

// The forgotten write is one that only the old disk and the silent desk had. No log shows it: the archives take no more of that.
func TestAnOldDiskAndADeskThatWasLeftOutWaitForTheThird(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCellUnderFaults(t, 3)
		c.age()
		leader, forgetful, leftOut := c.leaderFirst()
		c.crash(forgetful)
		forgetful.old = t.TempDir()
		must.Succeed(t, os.CopyFS(forgetful.old, os.DirFS(forgetful.cfg.Dir)))
		c.start(forgetful)
		c.expectServing(c.desks...)
		time.Sleep(noticedWithin)
		leftOut.link.Cut.Store(true) // it runs on, so that only the list keeps it from vouching
		c.expectServing(leader, forgetful)
		c.crash(leader, forgetful)
		c.putBack(forgetful)
		leftOut.link.Cut.Store(false)
		c.start(forgetful)
		c.expectWaiting("may have gone on without")
		c.start(leader)
		c.expectServingIn(time.Minute, c.desks...)
	})
}

func TestTwoOldDisksAreRefusedByTheLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCellUnderFaults(t, 3)
		c.age()
		c.crash(c.desks...)
		for _, d := range c.desks {
			d.old = t.TempDir()
			must.Succeed(t, os.CopyFS(d.old, os.DirFS(d.cfg.Dir)))
		}
		c.age()
		c.crash(c.desks...)
		c.putBack(c.desks[0])
		c.putBack(c.desks[1])
		c.start(c.desks[:2]...)
		c.expectWaiting(archivelog.ErrBehind.Error())
		c.start(c.desks[2])
		c.expectServing(c.desks...)
	})
}

func TestACellThatLosesADeskWithEveryArchiveNeedsACommandOnlyIfBothOthersRestart(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			c := newCellUnderFaults(t, 3)
			c.age()
			leader, follower, lost := c.leaderFirst()
			c.setArchives(true)
			c.crash(lost)
			if restarted {
				c.crash(leader, follower)
				c.start(leader, follower)
				must.Succeed(t, c.expectWaiting("wick cluster proceed").Proceed(patient(t)))
			}
			c.expectServing(leader, follower)
			c.start(lost)
			c.expectServing(c.desks...)
		})
	}
}

// No disk goes back before the command.
func TestADeskThatWasOffDuringACommandVouchesForNoOldDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCellUnderFaults(t, 3)
		c.age()
		leader, forgetful, off := c.leaderFirst()
		c.setArchives(true)
		c.crash(c.desks...)
		snapshot := t.TempDir()
		must.Succeed(t, os.CopyFS(snapshot, os.DirFS(forgetful.cfg.Dir)))
		must.Succeed(t, os.Remove(filepath.Join(snapshot, "member", "last-served")))
		c.start(leader, forgetful)
		c.proceedWithout(off)
		c.expectServing(leader, forgetful)
		time.Sleep(time.Second)
		c.crash(leader, forgetful)
		c.setArchives(false)
		forgetful.cfg.Dir = snapshot
		c.start(forgetful, off)
		c.expectWaiting("have all restarted")
		c.start(leader)
		c.expectServing(c.desks...)
	})
}

func TestACellThatHasLostEveryArchiveStillOutlastsADesk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCellUnderFaults(t, 3)
		c.age()
		c.setArchives(true)
		time.Sleep(noticedWithin)
		c.crash(c.desks[0])
		c.expectServing(c.desks[1:]...)
		c.setArchives(false)
		time.Sleep(noticedWithin)
		c.crash(c.desks[1:]...)
		c.start(c.desks[1:]...)
		c.proceedWithout(c.desks[0])
		c.expectServing(c.desks[1:]...)
	})
}
