//go:build slowbugs

package attack

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

// loseAThird takes a third of each layer, and some gateways, out for 40 s.
func loseAThird(w *sim.World, gateways []int) {
	const noticed = 2500 * time.Millisecond
	for layer := range gatewayTier {
		w.Crash(layer, w.Rand.Perm(layerWidth)[:layerWidth/3], noticed, 40*time.Second)
	}
	w.Crash(gatewayTier, gateways, noticed, 40*time.Second)
}

// Every quiet source then has slots brought forward. One of its gateways is among the lost, or neither is.
func TestALostSiteDoesNotShowWhoseGatewayWasThere(t *testing.T) {
	samples := must.Get(crowd(t.Context(), 1, 3000, terms{}, func(i int, w *world) sample {
		s := sample{sought: i%2 == 0}
		own := func(place int) bool { return w.OwnIndex(w.View.Nodes(gatewayTier)[place]) >= 0 }
		leaving := slices.DeleteFunc(w.Rand.Perm(gatewayCount), own)[:gatewayCount/3]
		if s.sought {
			leaving[0] = w.Own[w.Rand.IntN(2)].Place
		}
		w.at(outageAt, func() { loseAThird(w.World, leaving) })
		w.runUntil(outageAt + outageSeen)
		for _, n := range outageFeatures(w.heard, outageAt+2.5) {
			s.features = append(s.features, small(n))
		}
		return s
	}))(t)
	area := learnAndGuess(samples)
	t.Logf("AUC %.3f", area)
	if area > outageAUC {
		t.Errorf("the service tells them apart, with an AUC of %.2f", area)
	}
}

func TestALostSiteDoesNotTellAReaderFromASource(t *testing.T) {
	lost := scene{from: 150, to: 300, happen: func(w *lookalike) { loseAThird(w.World, []int{1, 4, 7, 10}) }}
	lives := must.Get(watchLookalikes(t.Context(), 1, 2000, noFlaw, []scene{readersScenes[0], lost}, 0))(t)
	area := learnAndGuess(lives[1])
	t.Logf("AUC %.3f", area)
	if area > readersAUC {
		t.Errorf("a gateway tells them apart, with an AUC of %.2f", area)
	}
}
