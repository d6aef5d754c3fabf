package health

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
)

// It fails in cells of three, where two nodes' waits are those of a majority.
func TestAStarvedLeaderGivesWayThoughTheOneBeforeWasStarvedToo(t *testing.T) {
	if known.Bug(t, "3911", "the second leader has given way") {
		return
	}
	eachWorld(t, func(w *world, first, _ *node) {
		first.wait = 150 * time.Millisecond
		for w.leader == first {
			w.expect(w.now < ticks(11*time.Second), "the first leader has given way")
			w.pass(TickEvery)
		}
		w.mend()
		second := w.leader
		second.wait = 150 * time.Millisecond
		w.pass(20 * time.Second)
		w.expect(w.leader != second, "the second leader has given way")
	})
}

// Its commits take 100 to 200 ms more than the trip to its farthest peer.
func TestAFarNodeThatIsWellMayBeGivenShards(t *testing.T) {
	if known.Bug(t, "3912", "the far node may be given shards") {
		return
	}
	eachWorld(t, func(w *world, giver, far *node) {
		w.trips = map[[2]*node]time.Duration{}
		for _, a := range w.nodes {
			a.Machine = New(a.address)
			for _, b := range w.others(a) {
				w.trips[[2]*node{a, b}] = 60 * time.Millisecond
				if a == far || b == far {
					w.trips[[2]*node{a, b}] = 200 * time.Millisecond
				}
			}
		}
		w.pass(time.Minute)
		w.expectWell()
		w.expectWithdrawn()
		w.expect(!giver.Burdened(far.address), "the far node may be given shards")
	})
}
