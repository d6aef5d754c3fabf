package health

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestASickNodeWithdrawsOnceAndComesBackOnceCured(t *testing.T) {
	for _, ill := range illnesses {
		t.Run(fmt.Sprint("kind ", ill.kind), func(t *testing.T) {
			eachWorld(t, func(w *world, sick, _ *node) {
				ill.strike(w, sick)
				w.pass(ill.within)
				w.expectWithdrawn(sick)
				w.expect(sick.has(ill.kind) && len(sick.verdict().AgainstRestart()) > 0 == (ill.kind != Service), "it names its trouble")
				w.pass(time.Minute)
				w.expect(sick.withdrawals == 1 && sick.withdrawn, "it has stayed out")

				w.mend()
				w.pass(5 * time.Second)
				w.expectWell()
				w.expect(sick.withdrawn, "it still rests")
				w.pass(leastRest)
				w.expect(!sick.withdrawn && w.moves == 1, "it is back, and the lead has moved just once")
			})
		})
	}
}

func TestANodeThatHardlyRunsIsSickThoughSomeTicksAreOnTime(t *testing.T) {
	for every := 2; every <= 4; every++ {
		t.Run(fmt.Sprint("a stall in ", every), func(t *testing.T) {
			eachWorld(t, func(w *world, sick, _ *node) {
				for tick := range 300 {
					sick.wait = 0
					if tick%every == 0 {
						sick.wait = 800 * time.Millisecond
					}
					w.pass(TickEvery)
					w.expect(tick < 20 || sick.has(Stalled), "it says that it is stalled")
				}
				w.expectWithdrawn(sick)
			})
		})
	}
}

func TestASlowLeaderPassesTheLeadBeforeItsShards(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.sync = 200 * time.Millisecond
		w.pass(resignAfter)
		w.expect(w.leader != sick && !sick.withdrawn, "only the lead has moved")
	})
}

func TestADiskWhoseEverySyncIsSlowIsLeftAfterASecond(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		for range 20 {
			sick.sync = 150 * time.Millisecond
			w.pass(time.Second)
			sick.mend()
			w.pass(time.Second)
		}
		w.expectWithdrawn()
		sick.sync = 150 * time.Millisecond
		w.pass(time.Second + TickEvery)
		w.expectWithdrawn(sick)
	})
}

func TestNodesThatAreEquallySickGoOnServing(t *testing.T) {
	for _, ill := range local {
		t.Run(fmt.Sprint("kind ", ill.kind), func(t *testing.T) {
			eachWorld(t, func(w *world, _, _ *node) {
				apart := traits[ill.kind].patience / 2 / time.Duration(len(w.nodes)) // they notice one after another
				for _, n := range w.nodes {
					ill.strike(w, n)
					w.pass(apart)
				}
				w.pass(time.Minute)
				for _, n := range w.nodes {
					n.mend()
					w.pass(apart)
				}
				w.pass(tooSlowAfter + time.Second)
				w.expectWithdrawn()
				w.expectWell()
			})
		})
	}
}

func TestDisksThatAreAllTooSlowAreReported(t *testing.T) {
	eachWorld(t, func(w *world, first, _ *node) {
		for _, n := range w.nodes {
			n.sync = 600 * time.Millisecond
		}
		w.pass(tooSlowAfter)
		w.expect(len(first.verdict()) == 1 && first.verdict()[0].Serves(), "it serves, and says so")
	})
}

func TestATroubleThatAllShareHidesNoOther(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		for _, n := range w.nodes {
			n.troubles = []Kind{NoRelays, Shared}
		}
		sick.troubles = append(sick.troubles, Service)
		w.pass(time.Minute)
		w.expectWithdrawn(sick)
	})
}

func TestNodesThatAreAllBusyAreNotSickAndBlameNoDisk(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		for range 300 {
			for _, busy := range w.nodes {
				busy.wait = time.Duration(20+w.dice.IntN(300)) * time.Millisecond
				busy.sync = quickSync + busy.wait
			}
			w.pass(2 * time.Second)
			w.expectWell()
		}
		w.expectWithdrawn()
	})
}

func TestAHiccupMovesNoShard(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		for range 100 {
			n := w.nodes[w.dice.IntN(len(w.nodes))]
			n.sync = time.Second
			w.pass(slowAfter * 3 / 4)
			w.expectWell()
			n.mend()
			w.pass(slowAfter)
		}
		w.expectWithdrawn()
	})
}

func TestADeadNodeIsNobodysTrouble(t *testing.T) {
	eachWorld(t, func(w *world, _, dead *node) {
		for _, down := range []bool{true, false} {
			dead.down = down
			for range 100 {
				w.pass(TickEvery)
				for _, n := range w.others(dead) {
					w.expect(len(n.verdict()) == 0, "the others are well")
				}
			}
		}
		w.expectWithdrawn()
	})
}

func TestANodeOfAnEarlierReleaseIsNobodysTrouble(t *testing.T) {
	eachWorld(t, func(w *world, first, _ *node) {
		for _, n := range w.others(first) {
			n.old = true
		}
		w.pass(time.Minute)
		w.expectWell()
		w.expectWithdrawn()
	})
}

func TestOneBrokenLinkBarsRestartsAndMovesOnlyTheLead(t *testing.T) {
	eachWorld(t, func(w *world, a, b *node) {
		a.blocked = []*node{b}
		if w.dice.IntN(2) == 0 {
			b.blocked = []*node{a}
		}
		w.pass(time.Minute)
		w.expect(len(a.verdict().AgainstRestart()) == 1 && b.has(Link) && len(w.nodes[2].verdict()) == 0, "both ends say so")
		w.expect(w.leader != a && w.leader != b, "a third node leads")
		w.expectWithdrawn()
	})
}

func TestASickNodeServesOnceTheOthersAreGone(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.troubles = []Kind{Service}
		w.pass(time.Minute)
		for _, n := range w.others(sick) {
			n.down = true
		}
		w.pass(CallTimeout + time.Second)
		w.expect(!sick.withdrawn, "it serves")
	})
}

func TestASickNodeServesOnceTheOthersAreAsSick(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		sick.troubles = []Kind{Service}
		w.pass(time.Minute)
		for _, n := range w.others(sick) {
			n.troubles = []Kind{Service}
		}
		w.pass(time.Second)
		w.expect(!sick.withdrawn, "it serves")
	})
}

func TestANodeThatKeepsFallingSickStaysOutForLonger(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		relapse := func() {
			sick.sync = 300 * time.Millisecond
			w.pass(5 * time.Second)
			sick.mend()
		}
		for range 15 {
			relapse()
			w.pass(time.Minute)
		}
		w.expect(sick.withdrawals <= 4 && sick.withdrawn, "it has stopped coming back")
		w.pass(2 * mostRest)
		relapse()
		w.pass(leastRest + 2*slowAfter)
		w.expect(!sick.withdrawn, "it has been forgiven")
	})
}

func TestWhateverGoesWrongSomeNodeServesAndAllRecover(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		for range 60 {
			n := w.nodes[w.dice.IntN(len(w.nodes))]
			switch w.dice.IntN(5) {
			case 0:
				w.mend()
			case 1:
				n.down = !n.down
			default:
				illnesses[w.dice.IntN(len(illnesses))].strike(w, n)
			}
			w.pass(time.Duration(10+w.dice.IntN(30)) * time.Second)
			up := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.down })
			w.expect(len(up) == 0 || slices.ContainsFunc(up, func(n *node) bool { return !n.withdrawn }), "some node serves")
		}
		w.mend()
		w.pass(tooSlowAfter + time.Second)
		w.expectWell()
		w.pass(mostRest)
		w.expect(!slices.ContainsFunc(w.nodes, func(n *node) bool { return n.withdrawn }), "all serve")
	})
}
