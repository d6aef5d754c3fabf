package authority

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
)

// cutSite silences an authority and a third of every tier, and returns those nodes once they have left.
func (w *world) cutSite() (site []*simNode) {
	for _, tier := range w.tiers[:directory.IntakeTier] {
		site = append(site, tier[:len(tier)/3]...)
	}
	pause(site, true)
	w.authorities[2].away = true
	w.untilOut(2500*time.Millisecond, site...)
	return site
}

func TestASiteThatWasCutOffReturnsInOneView(t *testing.T) {
	eachSeed(t, 15, 6, func(t *testing.T, w *world) {
		site := w.cutSite()
		w.run(38 * time.Second)
		before := w.changes
		w.rejoin(w.authorities[2])
		for _, n := range site {
			w.after(w.within(1500*time.Millisecond), func() { n.stopped = false })
		}
		w.untilIn(2500*time.Millisecond, site...)
		w.run(15 * time.Second)
		if changes := w.changes - before; changes != 1 {
			t.Errorf("the return took %d views", changes)
		}
		if w.accusations > 0 {
			t.Errorf("%d nodes were charged with silence", w.accusations)
		}
		w.onlyDeparted(site...)
	})
}

func TestRelaysThatWereSilentTogetherReturnTogether(t *testing.T) {
	eachSeed(t, 30, 4, func(t *testing.T, w *world) {
		silent := w.tiers[1][:6]
		silence(silent, true)
		w.untilOut(silenceLimit, silent...)
		w.run(10 * time.Second)
		silence(silent, false)
		steps := map[int]bool{}
		w.until("they return", limits.FirstProbation+10*time.Second, func() bool {
			steps[w.working(silent)] = true
			return w.working(silent) == len(silent)
		})
		if views := len(steps) - 1; views > 2 {
			t.Errorf("the return took %d views", views)
		}
	})
}

func TestANodeThatStaysAwayHoldsItsCompanionsUpOnlyBriefly(t *testing.T) {
	eachSeed(t, 6, 3, func(t *testing.T, w *world) {
		site := w.cutSite()
		w.run(25 * time.Second)
		pause(site[1:], false)
		w.untilIn(limits.CompanionsWithin+time.Second, site[1:]...)
	})
}

func TestNoNodeWaitsWhoseTierHasLostHalf(t *testing.T) {
	eachSeed(t, 3, 6, func(t *testing.T, w *world) {
		gateways := w.tiers[directory.GatewayTier]
		for pair := range slices.Chunk(gateways, 2) {
			w.kill(pair...)
			w.untilOut(time.Second, pair...)
		}
		for _, n := range gateways {
			w.start(n)
			w.untilIn(300*time.Millisecond, n)
		}
	})
}
