package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
)

func TestACellThatIsReplacedByForceLosesNothingThatItConfirmed(t *testing.T) {
	for _, after := range []time.Duration{0, 350 * time.Millisecond, 700 * time.Millisecond} {
		virtual.Run(t, fmt.Sprint(after), func(t *testing.T) {
			c := newCell(t, 3, twoArchives())
			c.write()
			time.Sleep(2*time.Second + after)
			next := c.successor(1, c.archives...)
			must.Get(next.recover(archiver.Order{Mode: archivelog.Force}))(t)
			c.expectRefusal(archivelog.ErrSuperseded)
			c.stop()
			next.start()
			c.judge(next, c.confirmed(always))
		})
	}
}

// cutOffCell runs, and no longer reaches its archives.
func cutOffCell(t *testing.T, size int) (c *cell, cut *atomic.Bool) {
	c = emptyCell(t, size, twoArchives())
	cut = new(atomic.Bool)
	for _, n := range c.nodes {
		for i, a := range n.cfg.Archives {
			n.cfg.Archives[i] = route{a, cut, new(atomic.Bool)}
		}
		must.Succeed(t, replica.Create(n.cfg))
	}
	c.start()
	c.awaitArchived()
	c.write()
	cut.Store(true)
	return c, cut
}

func TestARestoreRefusesACellThatIsOnlyCutOffFromItsArchives(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c, cut := cutOffCell(t, size)
			time.Sleep(time.Second)
			if _, err := c.successor(1, c.archives...).recover(archiver.Order{Mode: archivelog.Restore}); !errors.Is(err, archivelog.ErrAlive) {
				t.Fatalf("the restore ends with %v", err)
			}
			cut.Store(false)
			c.awaitArchived()
		})
	}
}

func TestARestoreRefusesACellWhoseLeaderItCannotReach(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, _ := cutOffCell(t, 3)
		time.Sleep(time.Second)
		hidden := story{cell: c}.leader().cfg.Address
		next := c.successor(1, c.archives...)
		dial := next.nodes[0].cfg.Dial
		next.nodes[0].cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == hidden {
				return nil, errors.New("no route")
			}
			return dial(ctx, network, address)
		}
		if _, err := next.recover(archiver.Order{Mode: archivelog.Restore}); !errors.Is(err, archivelog.ErrAlive) {
			t.Fatalf("the restore ends with %v", err)
		}
	})
}

// hear sets when every node began to hear most authorities without a break.
func hear(c *cell, since time.Time) {
	for _, s := range c.serving() {
		s.Log().HeedNetwork(func() time.Time { return since })
	}
}

func TestWritesAreConfirmedWhileEitherWitnessVouches(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c, cut := cutOffCell(t, size)
			turn := 0
			expect := func(when string, confirms bool, settled time.Duration) {
				time.Sleep(settled)
				before := c.confirmed(always)
				for _, s := range c.serving() {
					turn++
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					err := s.Swap(ctx, store.Change{Key: fmt.Sprint("k", turn), Value: []byte{1}}, 0)
					cancel()
					if err == nil != confirms {
						t.Errorf("%s, a swap gives %v", when, err)
					}
				}
				time.Sleep(2 * time.Second)
				if after := c.confirmed(always); after != before != confirms {
					t.Errorf("%s, the confirmed writes go from %v to %v", when, before, after)
				}
			}
			expect("with no archive", true, 13*time.Second)
			hear(c, time.Time{})
			expect("with neither", false, time.Second)
			cut.Store(false)
			expect("with no network", true, 50*time.Second) // a listing that hangs is given that long
			cut.Store(true)
			expect("with neither again", false, archivelog.LeaseFor)
		})
	}
}

// expectSwaps tries one write at each node.
func expectSwaps(c *cell, when string, confirmed bool) {
	c.t.Helper()
	for i, s := range c.serving() {
		ctx, cancel := context.WithTimeout(c.t.Context(), 8*time.Second)
		err := s.Swap(ctx, store.Change{Key: fmt.Sprint(when, i), Value: []byte{1}}, 0)
		cancel()
		if err == nil != confirmed {
			c.t.Errorf("%s, a swap gives %v", when, err)
		}
	}
}

func TestAfterABreakTheNetworkVouchesOnlyOnceEveryArchiveHasAnswered(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c := newCell(t, size, twoArchives())
			time.Sleep(time.Second)
			c.archives[0].Down.Store(true)
			c.archives[1].Down.Store(true)
			time.Sleep(archivelog.Outwait)
			expectSwaps(c, "with no break", true)
			hear(c, time.Time{})
			time.Sleep(archivelog.ShortBreak)
			hear(c, time.Now())
			expectSwaps(c, "after a break", false)
			c.archives[0].Down.Store(false)
			expectSwaps(c, "after a break, with one archive", false)
			for _, s := range c.serving() {
				if why := s.Log().Trouble(); !strings.Contains(why, replica.OrVouch) {
					t.Errorf("the trouble is %q", why)
				}
			}
			c.archives[0].Down.Store(true)
			c.archives[1].Down.Store(false)
			expectSwaps(c, "once each has answered", true)
			c.stop()
			time.Sleep(archivelog.ShortBreak)
			c.expectNoStart()
			c.archives[0].Down.Store(false)
			c.awaitServing()
			time.Sleep(time.Second)
			c.archives[1].Down.Store(true)
			time.Sleep(archivelog.Outwait)
			expectSwaps(c, "with one archive", true)
			hear(c, time.Time{})
			time.Sleep(archivelog.LeaseFor)
			expectSwaps(c, "with that archive alone", false)
		})
	}
}

func TestNodesThatHaveTheirBreaksInTurnNeedNoArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 3, twoArchives())
		time.Sleep(time.Second)
		c.archives[0].Hung.Store(true)
		c.archives[1].Hung.Store(true)
		for _, s := range c.serving() {
			since := time.Now()
			s.Log().HeedNetwork(func() time.Time { return since })
			time.Sleep(archivelog.Outwait)
		}
		expectSwaps(c, "afterwards", true)
	})
}

func TestAnOperatorsWordOutlastsNoBreak(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.stop()
		c.archives[0].Hung.Store(true)
		c.archives[1].Hung.Store(true)
		c.startOnAWord()
		must.Succeed(t, c.serving()[0].Swap(patient(t), store.Change{Key: "on the word", Value: []byte{1}}, 0))
		hear(c, time.Time{})
		time.Sleep(archivelog.LeaseFor)
		hear(c, time.Now())
		expectSwaps(c, "after a break", false)
	})
}
