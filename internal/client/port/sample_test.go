package port

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/sphinx"
)

func (w *town) stop(addresses ...string) {
	for _, address := range addresses {
		g := w.gateways[address]
		g.stopped.Store(true)
		if c := g.latest.Load(); c != nil {
			c.Close()
		}
	}
}

func (w *town) restart(addresses ...string) {
	for _, address := range addresses {
		w.gateways[address].stopped.Store(false)
	}
}

// strangers counts the links to the gateways that are not in newTown's sample.
func (w *town) strangers() int64 {
	return w.gateways["d:1"].links.Load() + w.gateways["e:1"].links.Load()
}

// visit runs the source for five minutes, after it has been off for the given time.
func (w *town) visit(t *testing.T, away time.Duration) []sphinx.NodeID {
	w.client.Close()
	time.Sleep(away)
	update := w.sign()
	for _, g := range w.gateways {
		g.update.Store(&update)
	}
	w.arrive(t, w.saved.Gateways)
	return w.after(5 * time.Minute)
}

func (w *town) uses(t *testing.T, when string, got []sphinx.NodeID, want ...sphinx.NodeID) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s the source uses gateways %v, want %v", when, got, want)
	}
}

func TestTakingGatewaysDownMovesNoSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Second)
		w.stop("a:1", "b:1")
		w.uses(t, "with its first choices down", w.after(15*time.Second), 2)
		w.stop("c:1")
		w.uses(t, "with its whole sample down", w.after(10*time.Minute))
		for range 2 * maxDaysDown {
			w.uses(t, "on another day", w.visit(t, day))
		}
		w.restart("a:1", "b:1", "c:1")
		w.uses(t, "after the attack", w.after(10*time.Second), 0, 1)
		if w.strangers() > 0 || w.choices.Load() > 0 {
			t.Errorf("it made %d links outside its sample, and changed that %d times", w.strangers(), w.choices.Load())
		}
	})
}

func TestRestartingEveryGatewayNeedsNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Minute)
		w.stop("a:1", "b:1")
		w.after(5 * time.Second)
		w.restart("a:1", "b:1")
		w.uses(t, "3 s after the restart", w.after(3*time.Second), 0, 1)
		if w.gateways["c:1"].links.Load() > 0 {
			t.Error("it dialled its standby")
		}
	})
}

func TestALinkThatComesBackSlowlyHasAHeadStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Minute)
		w.slow.Store(int64(time.Second / 2))
		w.stop("a:1", "b:1")
		w.restart("a:1", "b:1")
		if got := w.after(2 * time.Second); len(got) != 1 {
			t.Errorf("at first the source uses gateways %v", got)
		}
		w.uses(t, "after the head start", w.after(3*time.Second), 0, 1)
	})
}

func TestGatewaysThatAreBusyAfterARestartNeedNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Minute)
		w.stop("a:1", "b:1")
		w.after(4 * time.Second)
		w.slow.Store(int64(6 * time.Second))
		w.restart("a:1", "b:1")
		w.uses(t, "after the handshakes", w.after(30*time.Second), 0, 1)
		if w.gateways["c:1"].links.Load() > 0 {
			t.Error("it dialled its standby")
		}
	})
}

func TestRelievedStandbyStaysUntilItsBlocksExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Second)
		w.stop("a:1")
		w.uses(t, "after an outage", w.after(outage+time.Second), 1, 2)
		w.restart("a:1")
		w.uses(t, "once it is over", w.after(10*time.Second), 0, 1)
		for _, connected := range []bool{true, false} {
			time.Sleep(w.network.KeyLifetime)
			w.after(time.Second)
			w.client.mu.Lock()
			if got := w.client.sample[2].line != nil; got != connected {
				t.Errorf("the standby is connected: %v, want %v", got, connected)
			}
			w.client.mu.Unlock()
		}
	})
}

func TestGatewayThatIsGoneForDaysIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.stop("a:1")
		// A month away counts as one day, and so does a second visit.
		for _, away := range []time.Duration{0, 30 * day, time.Hour, day} {
			w.uses(t, "meanwhile", w.visit(t, away), 1, 2)
		}
		if w.choices.Load() > 0 {
			t.Fatal("the sample changed after three bad days")
		}
		w.uses(t, "on the fourth", w.visit(t, day), 1, 2)
		w.client.Close()
		sample := w.saved.Gateways
		if len(sample) != sampleSize || sample[0].Address != "b:1" || sample[2].Address == "a:1" || w.strangers() > 0 {
			t.Errorf("the sample is %v, with %d links to the others", sample, w.strangers())
		}
	})
}

func TestRecoveryClearsTheDaysDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		for range 2 * maxDaysDown {
			w.stop("a:1")
			w.visit(t, day)
			w.restart("a:1")
			w.uses(t, "after a recovery", w.after(10*time.Second), 0, 1)
		}
	})
}

func TestTheSeedAloneDecidesTheFirstDraw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		draw := func(seed byte) (addresses string) {
			w.saved.Seed = [32]byte{1, seed}
			w.arrive(t, nil)
			w.after(20 * time.Second)
			w.client.Close()
			for _, peer := range w.saved.Gateways {
				addresses += peer.Address
			}
			return addresses
		}
		var calm []string
		for seed := range byte(10) {
			calm = append(calm, draw(seed))
		}
		w.stop("a:1", "b:1", "c:1", "d:1")
		for seed := range byte(10) {
			if got := draw(seed); got != calm[seed] {
				t.Errorf("with four gateways down the source drew %s, and otherwise %s", got, calm[seed])
			}
		}
		if len(slices.Compact(calm)) == 1 {
			t.Error("every seed gives the same sample")
		}
	})
}

func TestShortNetworkFileIsMadeUpFromTheRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		w.network.Gateways = w.network.Gateways[:1]
		w.arrive(t, nil)
		if got := w.after(time.Second); len(got) != 2 || got[0] != 0 {
			t.Errorf("the source uses %v", got)
		}
	})
}

func TestASourceWithOneLinkBackMakesBlocksForBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Minute)
		w.stop("a:1", "b:1")
		w.after(2 * time.Second)
		w.restart("b:1")
		w.uses(t, "just after one is back", w.after(3*time.Second), 1)
		if boxes := w.client.StockMailboxes(); len(boxes) != 2 {
			t.Errorf("it makes blocks for %d gateways", len(boxes))
		}
		w.after(2 * shortOutage)
		if boxes := w.client.StockMailboxes(); !slices.Equal(boxes, w.client.Mailboxes()) {
			t.Errorf("it still makes blocks for a gateway that never followed: %v", boxes)
		}
	})
}
