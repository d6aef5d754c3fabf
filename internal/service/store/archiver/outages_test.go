package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

func TestALoneNodeLosesNothingToSlowArchives(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 7 * time.Second} {
		virtual.Run(t, fmt.Sprint(delay), func(t *testing.T) {
			c := newCell(t, 1, twoArchives())
			c.write()
			for _, a := range c.archives {
				a.Delay.Store(int64(delay))
			}
			time.Sleep(delay)
			before := c.confirmed(always)
			time.Sleep(6 * delay)
			last := c.confirmed(always)
			eventually(t, "another write", func() bool { return c.confirmed(always) != last })
			least := c.confirmed(always)
			for _, a := range c.archives {
				a.Down.Store(true)
			}
			c.stop()
			if last == before {
				t.Error("nothing was confirmed while the archives were slow")
			}
			for _, a := range c.archives {
				a.Down.Store(false)
				a.Delay.Store(0)
				c.rehearse(least, a)
			}
		})
	}
}

func TestALoneNodeGoesOnWithoutArchivesThatHang(t *testing.T) {
	virtual.Test(t, testALoneNodeGoesOnWithoutArchivesThatHang)
}

func testALoneNodeGoesOnWithoutArchivesThatHang(t *testing.T) {
	c := newCell(t, 1, twoArchives())
	for _, a := range c.archives {
		a.Hung.Store(true)
	}
	expectWrites := func(when string) {
		for i, most := range []time.Duration{13 * time.Second, time.Second} {
			began := time.Now()
			must.Succeed(t, c.serving()[0].Swap(patient(t), store.Change{Key: fmt.Sprint(when, i), Value: []byte{1}}, 0))
			if took := time.Since(began); took > most || c.trouble() == "" {
				t.Errorf("%s, write %d takes %v, and the trouble is %q", when, i, took, c.trouble())
			}
		}
	}
	for _, when := range []string{"as it runs", "after a start at which one answered"} {
		expectWrites(when)
		c.stop()
		c.archives[1].Hung.Store(false)
		c.start()
		time.Sleep(time.Second)
		c.archives[1].Hung.Store(true)
	}
	c.stop()
	c.startOnAWord()
	expectWrites("after a start at which none answered")
}

// A route is one node's way to an archive.
type route struct {
	archivelog.Archive
	cut, full *atomic.Bool
}

func (r route) Put(ctx context.Context, name string, body []byte) error {
	if r.cut.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	if r.full.Load() {
		return errors.New("the archive is full")
	}
	return r.Archive.Put(ctx, name, body)
}

func (r route) List(ctx context.Context, folder, after string) ([]string, error) {
	if r.cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.Archive.List(ctx, folder, after)
}

func TestTheLogKeepsUpWhenTheLeaderAloneIsCutOffOrTheArchivesAreSlow(t *testing.T) {
	for _, fault := range []string{"cut", "full", "slow"} {
		virtual.Run(t, fault, func(t *testing.T) {
			c := emptyCell(t, 3, twoArchives())
			faults := map[*node]map[string]*atomic.Bool{}
			for _, n := range c.nodes {
				faults[n] = map[string]*atomic.Bool{"cut": {}, "full": {}, "slow": {}}
				for i, a := range n.cfg.Archives {
					n.cfg.Archives[i] = route{a, faults[n]["cut"], faults[n]["full"]}
				}
				must.Succeed(t, replica.Create(n.cfg))
			}
			c.start()
			c.awaitArchived()
			faults[story{cell: c}.leader()][fault].Store(true)
			if fault == "slow" {
				for _, a := range c.archives {
					a.Delay.Store(int64(1500 * time.Millisecond))
				}
			}
			// No two seconds pass in which an archive gets no new beat, so a loss of every disk at any moment keeps the bound.
			head := func() string { return names(c.archives[0])[len(names(c.archives[0]))-1][:len("log/0/")+43] }
			last := head()
			at := time.Now()
			for range 200 {
				time.Sleep(50 * time.Millisecond)
				if head() != last {
					last = head()
					at = time.Now()
				}
				if time.Since(at) > 2*time.Second {
					t.Fatal("the log stands still for two seconds")
				}
			}
			c.awaitArchived()
		})
	}
}

func TestPruningLeavesNothingEarlier(t *testing.T) { virtual.Test(t, testPruningLeavesNothingEarlier) }

func testPruningLeavesNothingEarlier(t *testing.T) {
	c := newCell(t, 3, twoArchives())
	for _, s := range c.serving() {
		before := slices.Concat(names(c.archives[0]), names(c.archives[1]))
		must.Succeed(t, s.Log().Prune(patient(t)))
		for _, name := range slices.Concat(names(c.archives[0]), names(c.archives[1])) {
			if slices.Contains(before, name) {
				t.Fatalf("%s is left", name)
			}
		}
	}
	c.stop()
	c.rehearse(barrier{}, c.archives[0])
}

func TestOutagesMoveNoLeadAndOneThatIsTheLeadersAloneLosesNoMore(t *testing.T) {
	virtual.Test(t, testOutagesMoveNoLeadAndOneThatIsTheLeadersAloneLosesNoMore)
}

func testOutagesMoveNoLeadAndOneThatIsTheLeadersAloneLosesNoMore(t *testing.T) {
	c := emptyCell(t, 3, twoArchives())
	cut := map[*node]*atomic.Bool{}
	var full atomic.Bool
	for _, n := range c.nodes {
		cut[n] = new(atomic.Bool)
		for i, a := range n.cfg.Archives {
			n.cfg.Archives[i] = route{a, cut[n], &full}
		}
		must.Succeed(t, replica.Create(n.cfg))
	}
	c.start()
	c.awaitArchived()
	c.write()
	leader := story{cell: c}.leader()
	stays := func(what string, d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if !leader.store.Load().Log().Writes() {
				t.Fatalf("the lead moves when the archives are %s for all", what)
			}
		}
	}
	for _, outage := range []struct {
		what string
		set  func(a *storetest.Archive, on bool)
	}{
		{"down", func(a *storetest.Archive, on bool) { a.Down.Store(on) }},
		{"full", func(_ *storetest.Archive, on bool) { full.Store(on) }},
		{"slow", func(a *storetest.Archive, on bool) {
			a.Delay.Store(map[bool]int64{true: int64(1500 * time.Millisecond)}[on])
		}},
		{"hung", func(a *storetest.Archive, on bool) { a.Hung.Store(on) }}, // the leader's requests hang on after the end
	} {
		for _, on := range []bool{true, false} {
			for _, a := range c.archives {
				outage.set(a, on)
			}
			stays(outage.what, 7*time.Second)
		}
	}
	c.awaitArchived()

	cut[leader].Store(true)
	time.Sleep(8 * time.Second)
	died := time.Now()
	least := c.confirmed(func(w *write) bool { return died.Sub(w.confirmed) > 2*time.Second })
	for _, a := range c.archives {
		a.Down.Store(true)
	}
	c.stop()
	c.archives[0].Down.Store(false)
	next := c.successor(1, c.archives[0])
	must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Died: died}))(t)
	next.start()
	c.judge(next, least)
}

// A narrowRoute takes seconds over a large put, and counts them.
type narrowRoute struct {
	archivelog.Archive
	large *atomic.Int64
}

func (r narrowRoute) Put(ctx context.Context, name string, body []byte) error {
	if len(body) > 100<<10 {
		r.large.Add(1)
		time.Sleep(4 * time.Second)
	}
	return r.Archive.Put(ctx, name, body)
}

func TestALargeSegmentIsCopiedOnlyIfItsWayIsCut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := emptyCell(t, 3, twoArchives())
		var large atomic.Int64
		cut := map[*node]*atomic.Bool{}
		for _, n := range c.nodes {
			cut[n] = new(atomic.Bool)
			for i, a := range n.cfg.Archives {
				n.cfg.Archives[i] = route{narrowRoute{a, &large}, cut[n], new(atomic.Bool)}
			}
			must.Succeed(t, replica.Create(n.cfg))
		}
		c.start()
		c.awaitArchived()
		for _, isCut := range []bool{false, true} {
			large.Store(0)
			cut[story{cell: c}.leader()].Store(isCut)
			began := time.Now()
			must.Succeed(t, c.serving()[0].Swap(patient(t), store.Change{Key: fmt.Sprint(isCut), Value: make([]byte, 512<<10)}, 0))
			c.awaitArchived()
			if took := time.Since(began); !isCut && large.Load() != 2 || took > 15*time.Second {
				t.Errorf("with the leader cut off %v, two archives were sent it %d times, in %v", isCut, large.Load(), took)
			}
		}
	})
}
