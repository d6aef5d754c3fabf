package intake_test

// Once a recovery has succeeded, no earlier node confirms anything, and what one confirmed after the claim is kept.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// A gatedArchive is one machine's way to an archive.
type gatedArchive struct {
	intake.Archive
	cut       atomic.Bool
	beforePut func()
}

var errNoWay = errors.New("there is no way there")

func (g *gatedArchive) Put(ctx context.Context, name string, body []byte) error {
	if g.cut.Load() {
		return errNoWay
	}
	if g.beforePut != nil {
		g.beforePut()
	}
	return g.Archive.Put(ctx, name, body)
}

func (g *gatedArchive) List(ctx context.Context, folder, after string) ([]string, error) {
	if g.cut.Load() {
		return nil, errNoWay
	}
	return g.Archive.List(ctx, folder, after)
}

// An oldCell is a lone node that writes whenever it can, and that a recovery cannot reach.
type oldCell struct {
	t         *testing.T
	cfg       intake.Config
	elsewhere intake.Config
	archive   *gatedArchive // the node's way to it
	claims    *gatedArchive // and the recovery's
	network   storetest.Cutter
	stop      func()

	mu        sync.Mutex
	tried     int
	confirmed map[string]time.Time
}

func startOldCell(t *testing.T) *oldCell {
	a := &storetest.Archive{Name: "a"}
	c := &oldCell{t: t, archive: &gatedArchive{Archive: a}, claims: &gatedArchive{Archive: a}, confirmed: map[string]time.Time{}}
	s := testservice.New(t, testnet.Options{Intakes: 1, Authorities: 3}, intake.Config{Archives: []intake.Archive{c.archive}})
	c.cfg = s.Configs[0]
	c.cfg.DialContext = c.network.Dial
	c.elsewhere = c.cfg
	c.elsewhere.Dir = t.TempDir()
	c.elsewhere.Archives = []intake.Archive{c.claims}
	c.elsewhere.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == c.cfg.Cluster {
			return nil, errNoWay
		}
		return netio.Dial(ctx, network, address)
	}
	c.start()
	t.Cleanup(func() { c.stop() })
	testnet.Eventually(t, "a first write", func() bool { return len(c.confirmedSince(time.Time{})) > 0 })
	return c
}

func (c *oldCell) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.stop = func() {
		cancel()
		running.Wait()
	}
	running.Go(func() {
		n, err := intake.Listen(ctx, c.cfg)
		if err != nil {
			return
		}
		defer n.Close()
		for ; ctx.Err() == nil; when.Sleep(ctx, 300*time.Millisecond) {
			c.tried++
			key := fmt.Sprint("write-", c.tried)
			if n.Swap(ctx, intake.Entry{Key: key, Value: []byte{1}}) == nil {
				c.mu.Lock()
				c.confirmed[key] = time.Now()
				c.mu.Unlock()
			}
		}
	})
}

func (c *oldCell) confirmedSince(then time.Time) map[string]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	keys := map[string]bool{}
	for key, at := range c.confirmed {
		if !at.Before(then) {
			keys[key] = true
		}
	}
	return keys
}

// strike cuts or mends the node's way to its archive or to the network, or restarts it.
func (c *oldCell) strike(random *rand.Rand) {
	switch random.IntN(3) {
	case 0:
		c.archive.cut.Store(random.IntN(4) > 0)
	case 1:
		c.network.Cut.Store(!c.network.Cut.Load())
	default:
		c.stop()
		time.Sleep(time.Duration(random.IntN(20_000)) * time.Millisecond)
		c.start()
	}
	time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
}

func TestNoEarlierNodeConfirmsOnceARecoveryHasSucceeded(t *testing.T) {
	for seed := range uint64(3) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			c := startOldCell(t)
			var claimed, ended time.Time
			c.claims.beforePut = func() { claimed = time.Now() }
			recovered := make(chan error, 1)
			go func() {
				err := intake.ErrAlive
				for errors.Is(err, intake.ErrAlive) {
					_, err = intake.Recover(t.Context(), c.elsewhere, intake.Recovery{})
				}
				ended = time.Now()
				recovered <- err
			}()
			for random := rand.New(rand.NewPCG(seed, 85)); len(recovered) == 0; {
				c.strike(random)
			}
			must.Succeed(t, <-recovered)
			c.archive.cut.Store(true)
			c.network.Cut.Store(false)
			time.Sleep(15 * time.Second)

			lost := c.confirmedSince(claimed)
			must.Succeed(t, intake.ReadSpool(t.Context(), c.elsewhere, func(intake.Record) {}, func(e intake.Entry) { delete(lost, e.Key) }))
			if late := c.confirmedSince(ended); len(late)+len(lost) > 0 {
				t.Errorf("%d writes were confirmed after the recovery, and %d are lost from after its claim", len(late), len(lost))
			}
		})
	}
}

func TestARecoveryOutwaitsANodeThatHasJustBeenCutOffFromTheAuthorities(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startOldCell(t)
		c.archive.cut.Store(true)
		time.AfterFunc(1500*time.Millisecond, func() { c.network.Cut.Store(true) })
		var claimed time.Time
		c.claims.beforePut = func() { claimed = time.Now() }
		must.Get(intake.Recover(t.Context(), c.elsewhere, intake.Recovery{}))(t)
		c.network.Cut.Store(false)
		time.Sleep(15 * time.Second)
		if late := c.confirmedSince(claimed); len(late) > 0 {
			t.Errorf("%d writes were confirmed after the claim", len(late))
		}
	})
}

func TestARecoveryFailsIfTheNodeWakesJustBeforeItsClaim(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startOldCell(t)
		c.stop()
		c.claims.beforePut = func() {
			woke := time.Now()
			c.start()
			testnet.Eventually(t, "the node to confirm", func() bool { return len(c.confirmedSince(woke)) > 0 })
			c.archive.cut.Store(true)
		}
		if _, err := intake.Recover(t.Context(), c.elsewhere, intake.Recovery{}); !errors.Is(err, intake.ErrAlive) {
			t.Errorf("the recovery gives %v", err)
		}
	})
}
