package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// nameSites deals each layer's relays out to so many sites, and returns those of each.
func (w *world) nameSites(count int) [][]*simNode {
	sites := make([][]*simNode, count)
	w.roster.Domains = make(map[link.Key]directory.Domain)
	for _, layer := range w.tiers[:directory.Layers] {
		for i, n := range layer {
			sites[i%count] = append(sites[i%count], n)
			w.roster.Domains[n.Identity] = directory.Domain{Site: fmt.Sprint("site-", i%count)}
		}
	}
	for _, a := range w.authorities {
		a.judge.setRoster(&w.roster)
	}
	w.run(10 * time.Second)
	return sites
}

func (w *world) untilOnlyLiveNodesWork(limit time.Duration) {
	w.t.Helper()
	w.until("each tier has a working node, and none is silent", limit, func() bool {
		return !slices.ContainsFunc(w.tiers[:tiers], func(tier []*simNode) bool {
			silent := slices.DeleteFunc(slices.Clone(tier), func(n *simNode) bool { return !n.silent })
			return w.working(tier) == 0 || w.working(silent) > 0
		})
	})
}

func TestTheOnlyLivePathIsFoundWithinOneSite(t *testing.T) {
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count, " sites"), func(t *testing.T) {
			eachSeed(t, count, 2, func(t *testing.T, w *world) {
				sites := w.nameSites(count)
				silence(slices.Concat(sites...), true)
				w.run(8 * time.Second)
				silence(sites[0], false)
				w.untilOnlyLiveNodesWork(30 * time.Second)
				w.onlyDeparted(slices.Concat(sites[1:]...)...)
			})
		})
	}
}

func TestRelaysOnProbationTakeOverFromSilentOnes(t *testing.T) {
	eachSeed(t, 2, 2, func(t *testing.T, w *world) {
		first := []*simNode{w.tiers[0][0], w.tiers[1][0], w.tiers[2][0]}
		second := []*simNode{w.tiers[0][1], w.tiers[1][1], w.tiers[2][1]}
		silence(second, true)
		w.untilOut(30*time.Second, second...)
		silence(first, true)
		w.run(10 * time.Second)
		silence(second, false)
		w.untilOnlyLiveNodesWork(30 * time.Second)
	})
}

func TestAfterAnySilencesALiveNodeInEachTierIsEnough(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		w.nameSites(1 + w.rand.IntN(3))
		for range 6 {
			for _, n := range w.nodes {
				n.silent = w.rand.IntN(5) > 0
			}
			w.run(w.within(20 * time.Second))
			for _, tier := range w.tiers[:tiers] {
				tier[w.rand.IntN(len(tier))].silent = false
			}
			w.untilOnlyLiveNodesWork(time.Minute)
		}
	})
}
