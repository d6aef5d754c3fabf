package authority

import (
	"flag"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

var seeds = flag.Uint64("seeds", 1, "how many worlds each story is run in")

const (
	// A gateway may hold a change back for up to 750 ms of the 3 s and the 12 s.
	crashLimit   = 2250 * time.Millisecond
	silenceLimit = 11250 * time.Millisecond
)

func TestCrashAndReturn(t *testing.T) {
	eachSeed(t, 20, 4, func(t *testing.T, w *world) {
		victims := w.tiers[1][:10]
		before := w.changes
		w.kill(victims...)
		t.Log("out:", w.untilOut(crashLimit, victims...))
		if w.changes-before != 1 {
			t.Errorf("ten crashes at once made %d changes", w.changes-before)
		}
		w.run(5 * time.Second)
		for _, n := range victims {
			w.start(n)
		}
		t.Log("in:", w.untilIn(crashLimit, victims...))
		w.onlyDeparted(victims...)
	})
}

func TestPauseEndsTheGeneration(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		victims := []*simNode{w.tiers[2][0], w.tiers[directory.GatewayTier][0], w.tiers[directory.IntakeTier][0]}
		old, _ := w.view.Ref(victims[0].ID)
		pause(victims, true)
		t.Log("out:", w.untilOut(crashLimit, victims...))
		pause(victims, false)
		t.Log("in:", w.untilIn(crashLimit, victims...))
		if w.view.Forwards(old) {
			t.Error("the old generation is back")
		}
		w.onlyDeparted(victims...)
	})
}

// A last-layer relay gets itself evicted so that the blocks through it are
// revoked, and then tries to come back under the name that they bear.
func TestEndedGenerationStaysEnded(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		n := w.tiers[2][0]
		first := n.descriptor.Generation
		old, _ := w.view.Ref(n.ID)
		w.kill(n)
		w.untilOut(crashLimit, n)
		w.start(n)
		w.untilIn(crashLimit, n)
		w.boot(w.authorities[0]) // it forgets, but is outvoted
		w.run(3 * time.Second)
		n.stopped = true
		for range 40 {
			w.each(func(a *simAuthority) { a.publish(w.now, w.describe(n, first, simKey)) })
			w.run(250 * time.Millisecond)
			if w.view.Forwards(old) {
				t.Fatal("packets are forwarded to a generation that had ended")
			}
		}
	})
}

func TestSilentRelays(t *testing.T) {
	eachSeed(t, 50, 12, func(t *testing.T, w *world) {
		silent := w.tiers[1][:5]
		dead := w.tiers[1][5:10]
		silence(silent, true)
		w.kill(dead...)
		t.Log("out:", w.untilOut(silenceLimit, silent...))
		w.run(10 * time.Second)
		if w.working(silent) > 0 {
			t.Error("a silent relay is back")
		}
		silence(silent, false)
		t.Log("in:", w.untilIn(limits.FirstProbation+10*time.Second, silent...))
		w.onlyDeparted(w.tiers[1][:10]...)
	})
}

func TestSilentGatewayInSmallNetwork(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		silent := []*simNode{w.tiers[directory.GatewayTier][0], w.tiers[0][0]}
		silence(silent, true)
		t.Log("out:", w.untilOut(silenceLimit, silent...))
		w.run(20 * time.Second)
		w.onlyDeparted(silent...)
	})
}

func TestMostOfEveryLayerSilent(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		silent := slices.Concat(w.tiers[0][3:], w.tiers[1][3:], w.tiers[2][3:])
		silence(silent, true)
		t.Log("out:", w.untilOut(silenceLimit, silent...))
		w.run(10 * time.Second)
		w.onlyDeparted(silent...)
	})
}

func TestAllButOneOfALayerSilent(t *testing.T) {
	eachSeed(t, 50, 12, func(t *testing.T, w *world) {
		silence(w.tiers[1][1:], true)
		t.Log("out:", w.untilOut(silenceLimit, w.tiers[1][1:]...))
		w.onlyDeparted(w.tiers[1][1:]...)
	})
}

// The faults of scenarios/last-relay.toml.
func TestLastRelay(t *testing.T) {
	eachSeed(t, 50, 12, func(t *testing.T, w *world) {
		dead := slices.Concat(w.tiers[0][11:], w.tiers[1][1:], w.tiers[2][11:])
		silent := w.tiers[0][1:11]
		paused := w.tiers[2][1:11]
		last := w.tiers[1][0]
		w.kill(dead...)
		silence(silent, true)
		pause(paused, true)
		took := w.untilOut(crashLimit, slices.Concat(dead, paused)...)
		t.Log("out:", took+w.untilOut(silenceLimit-took, silent...))

		w.run(10 * time.Second)
		w.kill(last)
		w.run(25 * time.Second)
		w.start(last)
		w.untilIn(crashLimit, last)
		w.run(10 * time.Second)

		silence(silent, false)
		pause(paused, false)
		for _, n := range dead {
			w.start(n)
		}
		w.untilIn(crashLimit, slices.Concat(dead, paused)...)
		w.untilIn(limits.FirstProbation+10*time.Second, silent...)
		w.onlyDeparted(slices.Concat(dead, paused, silent, w.tiers[1][:1])...)
	})
}

func TestNoVerdictWithoutAControl(t *testing.T) {
	eachSeed(t, 5, 2, func(t *testing.T, w *world) {
		silence(w.tiers[1], true)
		w.run(30 * time.Second)
		w.onlyDeparted()
		if w.view.Loss() > 0.45 {
			t.Errorf("a silent layer raised the loss to %v", w.view.Loss())
		}
		w.tiers[1][0].silent = false
		t.Log("out:", w.untilOut(silenceLimit, w.tiers[1][1:]...))
		w.onlyDeparted(w.tiers[1][1:]...)
	})
}

func TestProbationDoubles(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		n := w.tiers[0][0]
		for strike := range 4 {
			n.silent = true
			w.untilOut(silenceLimit, n)
			n.silent = false
			if strike == 2 {
				for _, a := range w.authorities {
					w.boot(a) // the gateways remember for them
				}
			}
			term := limits.FirstProbation << strike
			if took := w.untilIn(term+10*time.Second, n); took < term {
				t.Errorf("after strike %d it was back in %v", strike+1, took)
			}
		}
		w.onlyDeparted(n)
	})
}

func TestAGatewaysProbationStaysShort(t *testing.T) {
	eachSeed(t, 2, 2, func(t *testing.T, w *world) {
		n := w.tiers[directory.GatewayTier][0]
		for range 7 { // a relay would by then serve five minutes
			n.silent = true
			w.untilOut(silenceLimit, n)
			n.silent = false
			w.untilIn(limits.GatewayProbation+10*time.Second, n)
		}
	})
}

func TestEmptyLayerWaivesProbation(t *testing.T) {
	eachSeed(t, 2, 2, func(t *testing.T, w *world) {
		n := w.tiers[1][0]
		for range 3 {
			n.silent = false
			w.untilIn(time.Minute, n)
			n.silent = true
			w.untilOut(silenceLimit, n)
		}
		w.kill(w.tiers[1][1])
		w.run(10 * time.Second)
		n.silent = false
		t.Log("in:", w.untilIn(4*time.Second, n))
	})
}

func TestRestartingDoesNotDodgeProbes(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		n := w.tiers[1][0]
		n.silent = true
		for range 12 {
			w.run(3 * time.Second)
			w.start(n)
		}
		w.run(2 * time.Second)
		if w.working([]*simNode{n}) > 0 {
			t.Error("a silent relay stays in by restarting")
		}
	})
}

func TestPoorNodesStay(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		w.tiers[0][0].delay = 2 * time.Second
		for _, n := range slices.Concat(w.tiers[0][1:3], w.tiers[1][:2], w.tiers[2][:2], w.tiers[3][:1]) {
			n.loss = 0.3
		}
		w.run(time.Minute)
		for _, n := range w.nodes {
			n.loss = 0.3
		}
		w.run(time.Minute)
		w.onlyDeparted()
		t.Log("accusations:", w.accusations)
	})
}

func TestLossIsMeasuredAndSteady(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		w.run(4 * time.Minute)
		if got := w.view.Loss(); got < 0.3 || got > 0.4 || w.lossChanges > 2 {
			t.Errorf("a loss of 0.34 reads %v, after %d changes", got, w.lossChanges)
		}
		if w.accusations > 0 {
			t.Errorf("%d charges in a healthy network", w.accusations)
		}
		t.Log("loss:", w.view.Loss(), "changes:", w.lossChanges)
		w.onlyDeparted()
	})
}

func TestOverloadEvictsNobody(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		for _, stall := range []struct {
			nodes  []*simNode
			length time.Duration
		}{{w.nodes[:5], 1400 * time.Millisecond}, {w.nodes[:25], 4 * time.Second}, {w.nodes, 20 * time.Second}} {
			pause(stall.nodes, true)
			w.run(stall.length)
			pause(stall.nodes, false)
			w.run(10 * time.Second)
		}
		w.onlyDeparted()
	})
}

// A third of the nodes share a machine whose stalls grow longer. A node that really dies still leaves.
func TestALastingOverloadEvictsOnlyTheDead(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		busy := w.nodes[:11]
		dead := w.nodes[20]
		for _, seconds := range []float64{1.4, 3, 6, 3, 8, 4} {
			pause(busy, true)
			w.run(time.Duration(seconds * float64(time.Second)))
			pause(busy, false)
			w.run(2 * time.Second)
		}
		w.kill(dead)
		w.untilOut(5*time.Second, dead)
		w.onlyDeparted(dead)
	})
}

func TestAuthoritiesWakeWithoutEvicting(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		for _, cut := range []bool{false, true} {
			for _, a := range w.authorities {
				for _, n := range w.nodes {
					if cut {
						a.hangUp(w.now, n.Identity)
					}
				}
				a.away = true
			}
			w.run(20 * time.Second)
			for _, a := range w.authorities {
				w.rejoin(a)
			}
			w.run(15 * time.Second)
		}
		w.onlyDeparted()
	})
}

func TestRestartsDoNotDisturbTheView(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		silent := w.tiers[0][0]
		dead := w.tiers[1][0]
		silent.silent = true
		w.kill(dead)
		w.untilOut(silenceLimit, silent, dead)
		before := w.changes
		for _, restarted := range [][]*simAuthority{w.authorities[:1], w.authorities[1:], w.authorities} {
			for _, a := range restarted {
				a.away = true
			}
			w.run(3 * time.Second)
			for _, a := range restarted {
				w.boot(a)
			}
			w.run(8 * time.Second)
		}
		if w.changes != before {
			t.Errorf("the view changed %d times", w.changes-before)
		}
		w.onlyDeparted(silent, dead)
	})
}

func TestANewRosterDisturbsNoBystander(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		silent := w.tiers[0][0]
		dead := w.tiers[1][0]
		silent.silent = true
		w.kill(dead)
		w.untilOut(silenceLimit, silent, dead)

		// The dead node's place goes to a newcomer, on one authority's roster after another's.
		newcomer := &simNode{identity: link.NewIdentity(), loss: 0.1}
		newcomer.Node = directory.Node{ID: dead.ID, Tier: dead.Tier, Identity: newcomer.identity.Key()}
		w.roster.Nodes[dead.ID] = newcomer.Node
		for _, a := range w.authorities {
			a.reload(w.now, &w.roster)
			w.run(2 * time.Second)
		}
		w.nodes[dead.ID] = newcomer
		w.start(newcomer)
		w.beat(newcomer)
		w.run(10 * time.Second)

		if w.working([]*simNode{newcomer}) != 1 || w.working([]*simNode{silent}) != 0 {
			t.Errorf("the newcomer is %v, and the silent node %v", w.view.Entry(newcomer.ID).Status, w.view.Entry(silent.ID).Status)
		}
		w.onlyDeparted(silent, dead)
	})
}

func TestOneAuthorityDownOrLying(t *testing.T) {
	all := func(e directory.Entry) func([]directory.Entry) {
		return func(entries []directory.Entry) {
			for i := range entries {
				entries[i].Status = e.Status
				entries[i].Strikes = e.Strikes
			}
		}
	}
	for name, lie := range map[string]func([]directory.Entry){
		"down":     nil,
		"ends all": all(directory.Entry{Status: directory.Ended, Strikes: 255}),
		"all work": all(directory.Entry{Status: directory.Working}),
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 5, 2, func(t *testing.T, w *world) {
				w.authorities[1].away = lie == nil
				w.authorities[1].lie = lie
				w.run(time.Minute) // into the next epoch
				silent := w.tiers[0][0]
				dead := w.tiers[1][0]
				silent.silent = true
				w.kill(dead)
				took := w.untilOut(crashLimit, dead)
				t.Log("out:", took+w.untilOut(silenceLimit-took, silent))
				w.start(dead)
				w.untilIn(crashLimit, dead)
				w.onlyDeparted(silent, dead)
				if w.working([]*simNode{silent}) > 0 || w.view.Loss() > 0.45 {
					t.Error("the liar had its way")
				}
			})
		})
	}
}

// A relay shows each honest authority another key, so that a lying one could
// complete a majority for either.
func TestTwoFacedRelay(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		n := w.tiers[2][0]
		w.authorities[2].away = true
		for _, step := range []directory.Generation{0, 1} {
			g := 100 * (step + 1)
			n.descriptor = w.describe(n, g, simKey)
			w.authorities[0].publish(w.now, n.descriptor)
			w.authorities[1].publish(w.now, w.describe(n, g+step, sphinx.GenerateKey().Public().Bytes()))
			w.run(400 * time.Millisecond)
			a := w.authorities[0].byKey[n.Identity]
			b := w.authorities[1].byKey[n.Identity]
			if !a.over() && !b.over() && !agent.Agree(a.descriptor, b.descriptor) {
				t.Error("two honest authorities vouch for different keys")
			}
		}
		w.onlyDeparted(n)
	})
}

func TestRestartingIntakeCannotKeepSourcesAwake(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		n := w.tiers[directory.IntakeTier][0]
		for range 90 {
			w.start(n)
			w.run(time.Second)
		}
		if w.departures[n] > maxChurn {
			t.Errorf("90 restarts changed the view %d times", w.departures[n])
		}
		w.untilIn(churnPause+time.Second, n)
		w.onlyDeparted(n)
	})
}

// An authority that is down has no vote if it never signed, or signed too long
// ago. Either of the other two can then take a relay out of the view.
func TestSilenceIsAStrikeWithOnlyTwoVotes(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		third := w.authorities[0]
		third.lie = func(entries []directory.Entry) {
			for i := range entries {
				entries[i].Status = directory.Absent
			}
		}
		n := w.tiers[1][0]
		for strike := range 3 {
			w.boot(third)
			w.run(3 * time.Second)
			third.away = true // its last word vouches for nobody
			n.silent = true
			w.untilOut(silenceLimit, n)
			n.silent = false
			term := limits.FirstProbation << strike
			took := w.untilIn(term+10*time.Second, n)
			if got := w.view.Entry(n.ID).Strikes; int(got) != strike+1 || took < term {
				t.Fatalf("after silence %d it was back in %v with %d strikes", strike+1, took, got)
			}
		}
		w.onlyDeparted(n)
	})
}

// A liar upholds every charge at once, and never votes anyone out. That must
// neither cost an honest relay anything, nor wipe out the case against a silent one.
func TestLiarWhoUpholdsEveryCharge(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		w.authorities[0].lie = func(entries []directory.Entry) {
			for i := range entries {
				entries[i].Status = directory.Working
				entries[i].Strikes = 255
			}
		}
		w.run(signEvery)
		honest := w.tiers[0][0]
		silent := w.tiers[1][0]
		mistaken := w.authorities[1].byKey[honest.Identity]
		mistaken.accuse(w.now)
		w.run(10 * time.Second)
		silent.silent = true
		t.Log("out:", w.untilOut(silenceLimit, silent))
		w.run(time.Second)
		h := w.view.Entry(honest.ID).Strikes
		s := w.view.Entry(silent.ID).Strikes
		if h != 0 || s != 1 {
			t.Errorf("the honest relay has %d strikes, and the silent one %d", h, s)
		}
		w.onlyDeparted(silent)
	})
}

// With no third vote, an authority whose charge nobody upholds acts alone in the end.
func TestChargeThatNobodyUpholds(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		for i, status := range []directory.Status{directory.Absent, directory.Working} {
			w.authorities[i].lie = func(entries []directory.Entry) {
				entries[0].Status = status
				entries[0].Strikes = 0
			}
		}
		w.run(signEvery)
		w.nodes[0].silent = true
		w.untilOut(silenceLimit+aloneAfter, w.nodes[0])
		w.onlyDeparted(w.nodes[0])
	})
}

// A relay takes its present key out of its list and puts it back, which changes the view each time.
func TestWithdrawingKeysCannotKeepSourcesAwake(t *testing.T) {
	for name, withdraw := range map[string]func(*directory.Descriptor){
		"starts late": func(d *directory.Descriptor) { d.First++ },
		"ends early":  func(d *directory.Descriptor) { d.Keys = nil },
		"has a hole":  func(d *directory.Descriptor) { clear(d.Keys[0][:]) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, 2, func(t *testing.T, w *world) {
				n := w.tiers[1][0]
				before := w.changes
				for i := range 40 {
					d := w.describe(n, n.descriptor.Generation, simKey)
					if i%2 == 0 {
						withdraw(d)
						d.Sign(w.network, n.identity)
					}
					w.each(func(a *simAuthority) { a.publish(w.now, d) })
					w.run(time.Second)
				}
				// It goes out and in for each generation that it is allowed, and each probation that it serves.
				if got := w.changes - before; got > 2*(maxChurn+int(w.view.Entry(n.ID).Strikes)) {
					t.Errorf("40 lists changed the view %d times", got)
				}
				w.onlyDeparted(n)
			})
		})
	}
}

func TestAuthorityVotesAgainOnceItsClockIsPutRight(t *testing.T) {
	eachSeed(t, 3, 2, func(t *testing.T, w *world) {
		a := w.authorities[0]
		ahead := w.now.Add(72 * time.Hour)
		a.hear(ahead, agent.Sign(w.network, a.identity, ahead, a.survey, a.said, a.descriptors))
		w.authorities[1].away = true
		dead := w.tiers[1][0]
		w.kill(dead)
		w.untilOut(crashLimit, dead)
		w.start(dead)
		w.untilIn(crashLimit, dead)
		w.onlyDeparted(dead)
	})
}

// An operator looks in the log for the node that never came up.
func TestFirstVerdictsAreLogged(t *testing.T) {
	var log strings.Builder
	w := newWorld(t, 0, 1, 1)
	w.run(time.Second) // until all three have signed
	a := &authority{
		Node: &node.Node{Log: slog.New(slog.NewTextHandler(&log, nil))},
		core: w.authorities[0].core,
	}
	a.report(nil)
	a.report(a.core.said)
	if got := strings.Count(log.String(), "verdict"); got != len(w.nodes) {
		t.Errorf("%d assessments on %d nodes", got, len(w.nodes))
	}
}

// With no majority the view keeps a restarted relay's old keys, so every probe through it is lost.
// The authority that is left must not hold that against it when a second one returns.
func TestARestartWithNoMajorityIsNotSilence(t *testing.T) {
	eachSeed(t, 10, 4, func(t *testing.T, w *world) {
		relay := w.tiers[1][0]
		w.authorities[1].away = true
		w.authorities[2].away = true
		w.start(relay)
		relay.silent = true
		w.run(30 * time.Second)
		if w.accusations > 0 {
			t.Errorf("the authority made %d charges", w.accusations)
		}
	})
}

func TestAFlappingCellCannotKeepSourcesAwake(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	n := w.tiers[directory.IntakeTier][0]
	w.untilIn(time.Minute, n)
	report := func(admission directory.Admission) directory.Admission {
		w.each(func(a *simAuthority) { a.takeReport(w.now, n.Identity, directory.Report{Admission: admission}) })
		w.run(limits.HeartbeatEvery)
		return w.view.Entry(n.ID).Report.Admission
	}
	changes := 0
	seen := directory.Open
	for range churnWindow / limits.HeartbeatEvery {
		next := report(directory.Full - seen)
		if next != seen {
			changes++
		}
		seen = next
	}
	if changes < maxChurn || changes > maxChurn+reportBurst {
		t.Errorf("the view changed %d times in a minute", changes)
	}
}
