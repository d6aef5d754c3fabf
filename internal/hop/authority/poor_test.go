package authority

import (
	"slices"
	"testing"
	"time"
)

func degrade(nodes []*simNode, loss float64) {
	for _, n := range nodes {
		n.loss = loss
	}
}

// Each departure kills reply blocks, so a poor relay must not come and go.
func TestPoorNodesLeaveOnceAndReturnWhenMended(t *testing.T) {
	eachSeed(t, 9, 6, func(t *testing.T, w *world) {
		relays := slices.Concat(w.tiers[0][:3], w.tiers[1][:3], w.tiers[2][:3])
		poor := append(relays, w.tiers[3][0])
		degrade(poor, 0.7)
		t.Log("out after", w.untilOut(time.Minute, poor...))
		w.run(time.Minute)
		for _, n := range relays {
			if w.departures[n] != 1 || w.working(relays) > 0 {
				t.Fatalf("relay %d left %d times, and %d are back", n.ID, w.departures[n], w.working(relays))
			}
		}
		degrade(poor, 0.1)
		t.Log("back after", w.untilIn(2*time.Minute, poor...))
		w.onlyDeparted(poor...)
	})
}

// A third of each other tier drops what passes four relays: always, or by turns, so as to get into their trials first.
func TestNeighboursCannotHaveASoundRelayFoundPoor(t *testing.T) {
	eachSeed(t, 9, 6, func(t *testing.T, w *world) {
		framed := w.tiers[1][:4]
		hostile := slices.Concat(w.tiers[0][:3], w.tiers[2][:3], w.tiers[3][:2])
		byTurns := false
		w.drops = func(p *probe) bool {
			viaHostile := slices.ContainsFunc(p.nodes[:], func(r *record) bool { return slices.Contains(hostile, w.nodes[r.ID]) })
			return viaHostile && slices.Contains(framed, w.nodes[p.nodes[1].ID]) && (!byTurns || w.now.Second()%15 < 10)
		}
		w.run(30 * time.Second)
		byTurns = true
		w.run(45 * time.Second)
		w.onlyDeparted()
	})
}

func TestPoorNodesLeaveTwoThirdsOfATier(t *testing.T) {
	eachSeed(t, 9, 6, func(t *testing.T, w *world) {
		layer := w.tiers[1]
		degrade(layer[:5], 0.7)
		fewest := len(layer)
		for range 60 {
			w.run(time.Second)
			fewest = min(fewest, w.working(layer))
		}
		t.Log("fewest:", fewest, "now:", w.working(layer))
		if left := w.working(layer); left < 6 || left == len(layer) {
			t.Errorf("%d of 9 work", left)
		}
		w.kill(layer[5:]...)
		w.untilIn(time.Minute, layer[:5]...)
	})
}
