package health

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
)

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.dice.Int64N(int64(most-least)))
}

// crowd gives a node waits that are too short to tell anything by themselves, as a quota with short periods does.
func (w *world) crowd(n *node) {
	n.wait = w.between(20*time.Millisecond, 90*time.Millisecond)
	n.queue = w.between(time.Second, 3*time.Second)
}

func TestTheOddOneOutWithdrawsOnceAndStaysOutUntilItIsLevel(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		sick := w.nodes[w.dice.IntN(2)] // the first leads
		w.crowd(sick)
		w.pass(6 * time.Second)
		w.expectWithdrawn(sick)
		w.expect(sick.Spared() && w.leader.TooSlow(sick.address), "the cell is not full, and its shards are to be taken")
		w.expect(sick.Excuse(w.leader.address) > time.Minute, "it takes no other node for hung")
		sick.wait = 3 * leastIdleWait
		for range 30 {
			w.pass(3 * time.Second)
			w.expect(sick.withdrawals == 1 && sick.SwallowsPackets(), "it stays out, though it commits quickly with no shards")
		}
		w.expectWithdrawn(sick)
		w.mend()
		w.pass(5*time.Second + leastRest)
		w.expect(!sick.withdrawn && !sick.SwallowsPackets() && w.moves <= 1, "it is back")
	})
}

func TestALeaderThatSlowsEveryCommitIsFoundOut(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.wait = 150 * time.Millisecond
		w.pass(6 * time.Second)
		w.expectWithdrawn(sick)
		w.expect(w.moves == 1, "the lead has moved once")
	})
}

func TestNobodyWithdrawsWhileMostAreStrained(t *testing.T) {
	eachWorld(t, func(w *world, first, _ *node) {
		for range 20 {
			w.mend()
			w.pass(5 * time.Second)
			strained := w.dice.Perm(len(w.nodes))[:len(w.nodes)/2+1+w.dice.IntN(2)]
			for _, i := range strained {
				w.nodes[i].queue = 2 * slowCommit << w.dice.IntN(5)
			}
			spare := w.nodes[w.dice.IntN(len(w.nodes))]
			spare.down = spare != first && w.dice.IntN(2) == 0
			w.pass(10 * time.Second)
			w.expectWithdrawn()
			w.expect(!first.Spared() && w.moves == 0, "the cell is full, and the lead has stayed")
			last := w.nodes[strained[0]]
			if last.down {
				continue
			}
			queue := last.queue
			w.mend()
			last.queue = queue
			w.pass(5 * time.Second)
			w.expectWithdrawn()
		}
	})
}

func TestAMajorityKeepsItsShardsHoweverManyFallSlowInTurn(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		for _, i := range w.dice.Perm(len(w.nodes)) {
			w.crowd(w.nodes[i])
			for range 100 {
				w.pass(TickEvery)
				serving := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.withdrawn })
				w.expect(2*len(serving) > len(w.nodes), "most nodes serve")
			}
		}
	})
}

func TestANodeThatIsSlowOnlyUnderLoadComesBackEverMoreSeldom(t *testing.T) {
	eachWorld(t, func(w *world, _, sick *node) {
		sick.queue = time.Second
		w.pass(10 * time.Minute)
		w.expect(sick.withdrawals > 1 && sick.withdrawals <= 6, "its rests have doubled")
	})
}

func TestDistanceIsNoSickness(t *testing.T) {
	eachWorld(t, func(w *world, _, far *node) {
		w.trips = map[[2]*node]time.Duration{}
		for _, n := range w.others(far) {
			w.trips[[2]*node{n, far}] = 250 * time.Millisecond
			w.trips[[2]*node{far, n}] = 250 * time.Millisecond
		}
		for _, n := range w.nodes {
			n.Machine = New(n.address)
		}
		w.pass(time.Minute)
		w.expectWithdrawn()
	})
}

func TestShardsGoOnlyToANodeThatServesThemNoWorse(t *testing.T) {
	eachWorld(t, func(w *world, giver, heir *node) {
		for _, n := range w.others(heir) {
			n.queue = time.Second
		}
		for queue, relieves := range map[time.Duration]bool{0: true, 400 * time.Millisecond: true, 2 * time.Second: false} {
			heir.queue = queue
			w.pass(3 * time.Second)
			w.expect(giver.Burdened(heir.address) != relieves, "that goes by its commits")
		}
	})
}

func TestLoadExcusesAHangForSecondsOnly(t *testing.T) {
	eachWorld(t, func(w *world, judge, hung *node) {
		for _, n := range w.nodes {
			n.wait = 150 * time.Millisecond
		}
		hung.unapplied = 10
		w.pass(time.Minute)
		w.expect(judge.Excuse(hung.address) < 5*time.Second, "its shards are soon taken")
	})
}

// fill makes the cell full for a while. Whichever node leads has the most to do, and so waits far longer than the others.
func (w *world) fill(d time.Duration) {
	for range d / time.Second {
		for _, n := range w.nodes {
			n.wait = w.between(4*time.Millisecond, 10*time.Millisecond)
			n.queue = 2 * slowCommit
		}
		w.leader.wait = w.between(60*time.Millisecond, 200*time.Millisecond)
		w.pass(time.Second)
	}
}

func TestTheLeadDoesNotGoRoundInAFullCell(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		w.fill(100 * time.Second)
		w.expectWithdrawn()
		w.expect(w.moves <= len(w.nodes)/2, "the lead has stayed once most nodes had tried it")
	})
}

func TestAStarvedLeaderGivesWayThoughOthersHaveTriedTheLead(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		w.fill(30 * time.Second)
		sick := w.leader
		sick.wait = time.Second
		w.pass(3 * time.Second)
		w.expect(w.leader != sick, "one that does far worse than they did has passed it on")
		w.mend()
		w.pass(20 * time.Second)
		sick = w.leader
		sick.wait = 150 * time.Millisecond
		w.pass(6 * time.Second)
		w.expect(sick.withdrawn && w.leader != sick, "an overload that has ended excuses no leader")
	})
}

// Between its backlogs its commits take about a period of its quota, so their median is seldom slow for long.
func TestANodeThatAlmostCopesWithdrawsOnlyIfItIsShortOfProcessors(t *testing.T) {
	eachWorld(t, func(w *world, _, sick *node) {
		swing := func(least time.Duration) {
			for range 3 {
				sick.queue = 400 * time.Millisecond
				w.pass(time.Second)
				sick.queue = least
				w.pass(2 * time.Second)
			}
		}
		swing(100 * time.Millisecond)
		w.expectWithdrawn()
		sick.wait = 2 * leastWait
		swing(60 * time.Millisecond)
		w.expectWithdrawn(sick)
	})
}

// It slows every node's commits to about 100 ms, which they also take with a sound leader in a cell that is nearly full.
func TestALeaderThatAlmostCopesGivesWay(t *testing.T) {
	if known.Bug(t, "3681", "the lead has moved") {
		return
	}
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.wait = 35 * time.Millisecond
		w.pass(20 * time.Second)
		w.expect(w.leader != sick, "the lead has moved")
	})
}

func TestANodeThatWasWellComesBackThoughItIsNotAsQuickAsTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		sync, wait, within time.Duration
	}{
		"its disk":  {sync: 50 * time.Millisecond, within: 10*time.Second + leastRest},
		"its waits": {sync: quickSync, wait: 3 * leastIdleWait, within: 10*time.Second + mostRest/2 + leastRest},
	} {
		t.Run(name, func(t *testing.T) {
			eachWorld(t, func(w *world, _, slower *node) {
				slower.sync = c.sync
				slower.wait = c.wait
				w.pass(20 * time.Second)
				w.expectWithdrawn()
				slower.wait = time.Second
				w.pass(15 * time.Second)
				w.expectWithdrawn(slower)
				slower.wait = c.wait
				w.pass(c.within)
				w.expectWell()
				w.expect(!slower.withdrawn && !slower.SwallowsPackets() && slower.withdrawals == 1, "it is back")
			})
		})
	}
}

func TestANodeThatStaysStarvedSeldomTriesAgain(t *testing.T) {
	eachWorld(t, func(w *world, _, sick *node) {
		sick.queue = time.Second
		sick.wait = 3 * leastIdleWait
		w.pass(mostRest / 2)
		w.expect(sick.withdrawals == 1, "it has stayed out")
		w.pass(mostRest / 2)
		w.expect(sick.withdrawals == 2 && sick.withdrawn, "it has tried once, and stayed out again")
	})
}
