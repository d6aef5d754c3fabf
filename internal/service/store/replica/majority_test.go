package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/storetest"
)

// createNoted lays out a cluster that has an archive.
func createNoted(t *testing.T, n int) []Config {
	configs := create(t, n)
	archives := []archivelog.Archive{new(storetest.Archive)}
	for i := range configs {
		configs[i].Archives = archives
		configs[i].CheckHead = func(ctx context.Context, cfg Config, _ uint64, _ [][]byte) error {
			return errorOf(cfg.Archives[0].List(ctx, "log/", ""))
		}
	}
	return configs
}

// awaitInSync returns once each of some nodes knows that the set lists just them, or is empty if they are more than a bare majority.
func awaitInSync(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, n := range nodes {
		eventually(t, "the set to fit", func() bool {
			r := must.Get(n.ownReport())(t)
			if len(nodes) > len(votersOf(r.Members))/2+1 {
				return len(r.InSync.IDs)+len(r.Proposed) == 0
			}
			return r.complete() && len(r.InSync.IDs) == len(nodes)
		})
	}
}

// crash stops a node with no word to the others.
func crash(n *testNode) {
	n.stop()
	n.halt()
}

func TestTheRestMayBeRestartedFromOldDisksWhileAMinorityIsAway(t *testing.T) {
	for _, size := range []int{3, 5} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			configs := createNoted(t, size)
			halt(start(t, configs...)...)
			old := copyOf(t, configs[0].Dir)
			nodes := start(t, configs...)
			awaitInSync(t, nodes...)
			left := size/2 + 1
			halt(nodes[left:]...)
			saveTip(t, nodes[0])

			configs[0].Dir = old
			for i := range left {
				nodes[i].halt()
				nodes[i] = start(t, configs[i])[0]
				expectTip(t, nodes[:left]...)
			}

			back := start(t, configs[left:]...)
			expectTip(t, back...)
			awaitInSync(t, slices.Concat(nodes[:left], back)...)
		})
	}
}

func TestANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced(t *testing.T) {
	virtual.Test(t, testANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced)
}

func testANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced(t *testing.T) {
	configs := createNoted(t, 3)
	nodes := start(t, configs...)
	awaitInSync(t, nodes...)
	nodes[2].halt()
	saveTip(t, nodes[0])
	crash(nodes[1])
	nodes[1] = start(t, configs[1])[0]
	expectTip(t, nodes[1])

	successor := Config{Dir: t.TempDir(), Key: testKey, Address: freeAddress(), Peers: configs[0].Peers[:2], Archives: configs[0].Archives}
	admin := adminOf(t, configs[0])
	must.Succeed(t, admin.Add(patient(t), successor.Address))
	must.Succeed(t, admin.Remove(patient(t), configs[2].Address))
	nodes[2] = start(t, successor)[0]
	expectTip(t, nodes[2])
	awaitInSync(t, nodes...)
}

func TestANodeMayBeRestartedTheMomentAfterAnotherIsCutOff(t *testing.T) {
	virtual.Test(t, testANodeMayBeRestartedTheMomentAfterAnotherIsCutOff)
}

func testANodeMayBeRestartedTheMomentAfterAnotherIsCutOff(t *testing.T) {
	configs := createNoted(t, 3)
	nodes := startFaulty(t, configs)
	awaitInSync(t, nodes[0].testNode, nodes[1].testNode, nodes[2].testNode)
	saveTip(t, nodes[0].testNode)
	nodes[2].Cut.Store(true)
	nodes[1].halt()
	expectTip(t, start(t, configs[1])...)
}

func TestANodeThatHadStoppedCanStandInAsSoonAsItServes(t *testing.T) {
	virtual.Test(t, testANodeThatHadStoppedCanStandInAsSoonAsItServes)
}

func testANodeThatHadStoppedCanStandInAsSoonAsItServes(t *testing.T) {
	configs := createNoted(t, 3)
	nodes := start(t, configs...)
	awaitInSync(t, nodes...)
	crash(nodes[2])
	awaitInSync(t, nodes[:2]...)
	back := start(t, configs[2])[0]
	crash(nodes[0])
	saveTip(t, back)
}

// startListed returns a leader and a follower that are listed, and a third node that runs on out of their reach.
func startListed(t *testing.T) *wiredCell {
	c := startWired(t, 3)
	c.vanish(c.nodes[2])
	awaitInSync(t, c.nodes[:2]...)
	return c
}

// loseListed crashes one node of startListed, and then lets the third be reached again.
func (c *wiredCell) loseListed(lost int) {
	crash(c.nodes[lost])
	c.mend()
}

func (c *wiredCell) mend() {
	for _, cutter := range c.calls {
		cutter.Cut.Store(false)
	}
}

func TestNothingCommitsWithoutAListedNodeUntilAnOperatorSaysThatItIsOff(t *testing.T) {
	for lost, role := range []string{"leader", "follower"} {
		virtual.Run(t, role, func(t *testing.T) {
			c := startListed(t)
			c.loseListed(lost)
			left := c.nodes[1-lost]
			if left.testWrite(t.Context(), 20*time.Second) == nil {
				t.Fatal("a write was committed without a listed node")
			}
			waiting := must.Get(left.ownReport())(t).Waiting + must.Get(c.nodes[2].ownReport())(t).Waiting
			if !strings.Contains(waiting, c.nodes[lost].cfg.Address+" to take writes") {
				t.Errorf("it waits for %q", waiting)
			}
			must.Succeed(t, adminOf(t, left.cfg).Proceed(patient(t)))
			expectTip(t, left, c.nodes[2])
			awaitInSync(t, left, c.nodes[2])
		})
	}
}

func TestNoCommitWaitsForALostNodeOrAnArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startWired(t, 3)
		c.nodes[0].cfg.Archives[0].(*storetest.Archive).Hung.Store(true)
		c.vanish(c.nodes[2])
		must.Succeed(t, c.nodes[0].testWrite(t.Context(), signEvery))
		awaitInSync(t, c.nodes[:2]...)
		crash(c.nodes[1])
		expectReturn(t, c.nodes[1])
	})
}

func TestWithNoArchiveANodeRestartsWhileAnotherIsDown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := start(t, create(t, 3)...)
		saveTip(t, nodes[0])
		crash(nodes[2])
		nodes[1].halt()
		expectReturn(t, nodes[1])
	})
}

func TestArchivesThatAreNotSharedHoldNothingUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		for i := range configs {
			configs[i].Archives = []archivelog.Archive{new(storetest.Archive)}
		}
		nodes := start(t, configs...)
		time.Sleep(10 * time.Second)
		leader := slices.IndexFunc(nodes, (*testNode).leading)
		crash(nodes[leader])
		must.Succeed(t, nodes[(leader+1)%3].testWrite(t.Context(), 3*time.Second))
	})
}

func TestEveryColdStartWaitsForAnArchive(t *testing.T) {
	for name, doubt := range map[string]func(*testing.T, []Config){
		"long idle": func(*testing.T, []Config) { time.Sleep(limits.StaleAfter + time.Minute) },
		"copied a moment ago": func(t *testing.T, configs []Config) {
			for i := range configs {
				configs[i].Dir = copyOf(t, configs[i].Dir)
			}
		},
		"as a snapshot leaves them": func(*testing.T, []Config) {},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			configs := createNoted(t, 3)
			nodes := start(t, configs...)
			time.Sleep(2 * stampEvery)
			halt(nodes...)
			archive := configs[0].Archives[0].(*storetest.Archive)
			archive.Down.Store(true)
			doubt(t, configs)
			for _, cfg := range configs[1:] {
				openAside(t, cfg)
			}
			opened := launch(t, configs[0])
			expectWait(t, configs[0], "every archive to show")
			archive.Down.Store(false)
			saveTip(t, opened())
		})
	}
}

// putTwoBack leaves the only copy of a tip on a third node, which is cut off. No log shows that it is missing.
func putTwoBack(t *testing.T) (configs []Config, third *faultyNode) {
	configs = createNoted(t, 3)
	nodes := start(t, configs...)
	awaitInSync(t, nodes...)
	time.Sleep(time.Second)
	halt(nodes...)
	old := []string{copyOf(t, configs[0].Dir), copyOf(t, configs[1].Dir)}
	faulty := startFaulty(t, configs)
	third = faulty[2]
	saveTip(t, third.testNode)
	third.Cut.Store(true)
	halt(faulty[0].testNode, faulty[1].testNode)
	for i, dir := range old {
		configs[i].Dir = dir
	}
	return configs, third
}

func TestTwoOldDisksWaitForTheThird(t *testing.T) {
	for _, kind := range []string{"copies", "snapshots"} {
		virtual.Run(t, kind, func(t *testing.T) {
			configs, third := putTwoBack(t)
			if kind == "snapshots" { // which leave no trace
				writeStamp(configs[0].Dir, time.Now())
				writeStamp(configs[1].Dir, time.Now())
			}
			first := launch(t, configs[0])
			second := launch(t, configs[1])
			time.Sleep(10 * time.Second)
			expectWait(t, configs[0], "have all restarted")
			third.Cut.Store(false)
			expectTip(t, first(), second(), third.testNode)
		})
	}
}

// The operator's word is false here, in both its halves.
func TestANodeThatIsContradictedStopsAndKeepsItsDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs, third := putTwoBack(t)
		first := launch(t, configs[0])
		second := launch(t, configs[1])
		expectWait(t, configs[0], orProceed)
		must.Succeed(t, adminOf(t, configs[0]).Proceed(patient(t)))
		first()
		second()
		third.Cut.Store(false)
		eventually(t, "the third to stop", third.forked.Load)
		third.halt()
		expectSalvage(t, configs[2], "tip")
	})
}

func TestARunningNodeThatWasLeftOutVouchesForNobody(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := createNoted(t, 3)
		halt(start(t, configs...)...)
		old := withCopy(t, configs[1])
		nodes := startFaulty(t, configs)
		awaitInSync(t, nodes[0].testNode, nodes[1].testNode, nodes[2].testNode)
		nodes[2].Cut.Store(true)
		saveTip(t, nodes[0].testNode)
		crash(nodes[0].testNode)
		crash(nodes[1].testNode)
		nodes[2].Cut.Store(false)
		second := launch(t, old)
		expectWait(t, old, "may have gone on without "+configs[2].Address)
		expectTip(t, start(t, configs[0])[0], second())
	})
}

func TestNoNodeIsAddedWhileEveryArchiveIsDown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cfg := createNoted(t, 1)[0]
		n := start(t, cfg)[0]
		archive := cfg.Archives[0].(*storetest.Archive)
		archive.Down.Store(true)
		address := freeAddress()
		if adminOf(t, cfg).Add(patient(t), address) == nil || n.invited(address) {
			t.Fatal("a node was invited, and no log shows it")
		}
		archive.Down.Store(false)
		must.Succeed(t, adminOf(t, cfg).Add(patient(t), address))
	})
}

func TestAnOperatorsWordEndsWhenTheMissingNodeReturns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startListed(t)
		c.loseListed(1)
		eventually(t, "the word to be taken", func() bool { return adminOf(t, c.nodes[0].cfg).Proceed(patient(t)) == nil })
		c.nodes[1] = start(t, c.nodes[1].cfg)[0]
		c.giveLead(t, c.nodes[0])
		c.vanish(c.nodes[2])
		awaitInSync(t, c.nodes[:2]...)
		c.mend()
		c.vanish(c.nodes[1])
		if c.nodes[0].testWrite(t.Context(), 10*time.Second) == nil {
			t.Fatal("a write was committed without a listed node that runs")
		}
	})
}

func TestWhichCopiesAreComplete(t *testing.T) {
	two := inSyncSet{IDs: []uint64{1, 2}}
	for name, c := range map[string]struct {
		outlook
		want bool
	}{
		"listed":                       {outlook{InSync: two}, true},
		"nobody is listed":             {outlook{}, false},
		"not yet listed":               {outlook{Proposed: []inSyncSet{two}}, false},
		"perhaps no longer listed":     {outlook{InSync: two, Proposed: []inSyncSet{{}}}, false},
		"another perhaps dropped":      {outlook{InSync: two, Proposed: []inSyncSet{{IDs: []uint64{1, 3}}}}, true},
		"listed by an earlier release": {outlook{InSync: inSyncSet{book{"secret", 1}, two.IDs}}, false},
		"perhaps no longer a voter":    {outlook{InSync: two, Removing: []uint64{1}}, false},
		"unknown":                      {unknownOutlook, false},
	} {
		r := report{ID: 1, Members: []member{{ID: 1}}, history: history{outlook: c.outlook}}
		if r.complete() != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

// It would otherwise list itself, and the other two would wait for it.
func TestALeaderThatLosesOneLinkListsNobody(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startWired(t, 3)
		c.part(c.nodes[0], c.nodes[2])
		time.Sleep(10 * time.Second)
		c.vanish(c.nodes[0])
		must.Succeed(t, c.nodes[1].testWrite(t.Context(), 3*time.Second))
		awaitInSync(t, c.nodes[1:]...)
		crash(c.nodes[1])
		time.Sleep(2 * time.Second)
		expectReturn(t, c.nodes[1])
	})
}
