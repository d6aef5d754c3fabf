package health

import (
	"testing"
	"time"

	"example.org/wick/internal/service/limits"
)

func (n *node) excuses(other *node) bool { return n.Excuse(other.address) > limits.DeadAfter }

// starve has every node wait for a processor, each for about as long.
func (w *world) starve(least time.Duration, each func()) {
	for range 100 {
		for _, n := range w.nodes {
			n.wait = least + time.Duration(w.dice.Int64N(int64(2*least)))
			n.sync = quickSync + n.wait
		}
		w.pass(3 * time.Second)
		each()
	}
}

func TestNodesThatAreAllStarvedKeepTheirShardsAndExcuseEachOther(t *testing.T) {
	eachWorld(t, func(w *world, first, second *node) {
		w.starve(250*time.Millisecond, func() {
			w.expectWithdrawn()
			w.expect(first.Excuse(second.address) > 3*limits.DeadAfter, "its silence is excused")
		})
		w.expect(w.moves == 0, "the lead has stayed")
		w.mend()
		w.pass(30 * time.Second)
		w.expect(!first.excuses(second), "that has ended")
	})
}

func TestAnIdleNodeExcusesABusyOne(t *testing.T) {
	eachWorld(t, func(w *world, idle, busy *node) {
		busy.wait = 150 * time.Millisecond
		w.pass(2 * time.Second)
		w.expect(idle.excuses(busy) && !idle.excuses(w.nodes[2]), "only that is excused")
	})
}

func TestABusyNodeIsExcusedUntilItFindsItselfTheOddOneOut(t *testing.T) {
	eachWorld(t, func(w *world, idle, busy *node) {
		busy.wait = 200 * time.Millisecond
		w.pass(time.Second)
		for !busy.has(Stalled) {
			w.expect(idle.excuses(busy) && !idle.excuses(w.nodes[2]), "only that is excused")
			w.expect(w.now < ticks(11*time.Second), "it has found out")
			w.pass(TickEvery)
		}
		w.pass(time.Second)
		w.expect(!idle.excuses(busy), "that has ended")
	})
}

func TestANodeThatIsALittleBusyKeepsItsShardsAndTheLead(t *testing.T) {
	eachWorld(t, func(w *world, first, second *node) {
		for _, busy := range []*node{first, second} {
			for range 30 {
				busy.wait = w.between(0, 15*time.Millisecond)
				busy.sync = quickSync + busy.wait
				w.pass(2 * time.Second)
				w.expectWell()
			}
			w.mend()
		}
		w.expectWithdrawn()
		w.expect(w.moves == 0, "the lead has stayed")
	})
}

func TestOneNodesWaitsAreNotBlamedOnItsDisk(t *testing.T) {
	eachWorld(t, func(w *world, busy, _ *node) {
		for range 100 {
			busy.wait = w.between(20*time.Millisecond, 320*time.Millisecond)
			busy.sync = quickSync + busy.wait
			w.pass(2 * time.Second)
			w.expect(!busy.has(SlowDisk) && !busy.has(Shared), "its disk is sound")
		}
	})
}

func TestANodeThatLagsIsExcusedOnlyWhileItGetsOn(t *testing.T) {
	eachWorld(t, func(w *world, judge, lagging *node) {
		stuck := w.nodes[2]
		lagging.unapplied = 5
		stuck.unapplied = 10
		w.pass(2 * time.Second)
		w.expect(judge.excuses(lagging) && !judge.excuses(stuck), "only that is excused")
	})
}

func TestABusyNodeThatIsCutOffIsNotMerelyBehind(t *testing.T) {
	eachWorld(t, func(w *world, idle, busy *node) {
		busy.wait = 200 * time.Millisecond
		w.pass(time.Second)
		w.expect(busy.Behind() && !idle.Behind(), "only that is behind")
		busy.blocked = w.others(busy)
		w.pass(CallTimeout + time.Second)
		w.expect(!busy.Behind(), "it knows that it is cut off")
	})
}

func TestLoadExcusesNoNodeThatIsSick(t *testing.T) {
	eachWorld(t, func(w *world, judge, sick *node) {
		for _, strike := range []func(){func() { sick.sync = 2 * time.Second }, func() { sick.wait = time.Second }} {
			w.mend()
			w.pass(time.Minute)
			for _, n := range w.nodes {
				n.wait = 150 * time.Millisecond
			}
			w.pass(2 * time.Second)
			w.expect(judge.excuses(sick), "it is only busy")
			strike()
			w.pass(1400 * time.Millisecond)
			w.expect(!judge.excuses(sick), "it has no excuse")
		}
	})
}

func TestANodeThatOnlyRestsDoesNotWithdrawAgain(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.troubles = []Kind{StaleView}
		w.pass(5 * time.Second)
		sick.mend()
		for _, n := range w.others(sick) {
			n.troubles = []Kind{Unsaved}
		}
		w.pass(time.Second)
		w.mend()
		w.pass(time.Minute)
		w.expect(sick.withdrawals == 1, "its shards have moved once")
	})
}

func TestOnlyANodeThatHasWithdrawnForSlownessHasItsShardsTaken(t *testing.T) {
	eachWorld(t, func(w *world, judge, sick *node) {
		sick.troubles = []Kind{StaleView}
		w.pass(5 * time.Second)
		w.expect(sick.withdrawn && !judge.TooSlow(sick.address), "it can hand them over itself")
		sick.sync = 200 * time.Millisecond
		w.pass(3 * time.Second)
		w.expect(judge.TooSlow(sick.address) && !sick.TooSlow(judge.address), "they are to be taken")
		sick.mend()
		w.pass(3 * time.Second)
		w.expect(!judge.TooSlow(sick.address), "that has ended")
	})
}
