package authority

import (
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
)

func TestTheViewShowsAnOutageAndItsEnd(t *testing.T) {
	eachSeed(t, 9, 6, func(t *testing.T, w *world) {
		for _, tier := range []int{directory.GatewayTier, 1} {
			silence(w.tiers[tier], true)
			t.Log("begins:", w.until("the outage shows", 7*time.Second, func() bool { return w.view.Outage() }))
			w.run(20 * time.Second)
			if !w.view.Outage() {
				t.Error("the view no longer shows the outage")
			}
			silence(w.tiers[tier], false)
			t.Log("ends:", w.until("its end shows", 2*time.Second, func() bool { return !w.view.Outage() }))
			w.run(10 * time.Second)
		}
	})
}

// The simulation's liar always says that there is one.
func TestNeitherHeavyLossNorALiarMakesAnOutage(t *testing.T) {
	eachSeed(t, 9, 6, func(t *testing.T, w *world) {
		w.authorities[0].lie = func([]directory.Entry) {}
		for _, n := range w.nodes {
			n.loss = 0.3
		}
		for range 600 {
			w.run(100 * time.Millisecond)
			if w.view.Outage() {
				t.Fatal("the view shows an outage")
			}
		}
	})
}

// Its end would come before the sources have their links again.
func TestARestartOfAllGatewaysIsNoOutage(t *testing.T) {
	eachSeed(t, 20, 6, func(t *testing.T, w *world) {
		w.kill(w.tiers[directory.GatewayTier]...)
		w.run(8 * time.Second)
		if w.view.Outage() {
			t.Error("the view shows an outage")
		}
	})
}

// Some of a layer die, and the rest pass nothing. The probes that were lost meanwhile say nothing of anybody else.
func TestTheEndOfAnOutageEvictsNoBystander(t *testing.T) {
	eachSeed(t, 9, 12, func(t *testing.T, w *world) {
		layer := w.tiers[1]
		silence(layer[5:], true)
		w.kill(layer[:5]...)
		w.run(30*time.Second + w.within(10*time.Second))
		silence(layer, false)
		for _, n := range layer[:5] {
			w.start(n)
		}
		w.run(15 * time.Second)
		w.onlyDeparted(layer...)
	})
}
