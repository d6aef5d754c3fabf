package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func awaitMissed(t *testing.T, by []*testNode, count int) {
	for _, n := range by {
		eventually(t, "the others to be missed", func() bool {
			present, absent := n.roll(votersOf(n.members()))
			return len(absent) == count && bareMajority(present, absent)
		})
	}
}

func createHasty(t *testing.T, n int) []Config {
	configs := create(t, n)
	for i := range configs {
		configs[i].AbsentAfter = time.Second
	}
	return configs
}

// crash stops a node with no word to the others.
func crash(n *testNode) {
	n.stop()
	n.halt()
}

func TestTheRestMayBeRestartedFromOldDisksWhileAMinorityIsAway(t *testing.T) {
	for _, size := range []int{3, 5} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			configs := create(t, size)
			halt(start(t, configs...)...)
			old := copyOf(t, configs[0].Dir)
			nodes := start(t, configs...)
			left := size/2 + 1
			halt(nodes[left:]...)
			saveTip(t, nodes[0])

			configs[0].Dir = old
			for i := range left {
				awaitMissed(t, nodes[:left], size-left)
				nodes[i].halt()
				nodes[i] = start(t, configs[i])[0]
				expectTip(t, nodes[:left]...)
			}

			expectTip(t, start(t, configs[left:]...)...)
			for _, n := range nodes[:left] {
				eventually(t, "the pledges to end", func() bool { return len(n.pledges.all()) == 0 })
			}
		})
	}
}

func TestANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced(t *testing.T) {
	virtual.Test(t, testANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced)
}

func testANodeThatCrashesLongAfterAnotherHasGoneComesBackAndThatIsReplaced(t *testing.T) {
	configs := createHasty(t, 3)
	nodes := start(t, configs...)
	nodes[2].halt()
	saveTip(t, nodes[0])
	eventually(t, "a witness", func() bool { return nodes[0].testify().Complete })
	crash(nodes[1])
	expectTip(t, start(t, configs[1])...)

	successor := Config{Dir: t.TempDir(), Key: testKey, Address: freeAddress(), Peers: configs[0].Peers[:2]}
	admin := adminOf(t, configs[0])
	must.Succeed(t, admin.Add(patient(t), successor.Address))
	must.Succeed(t, admin.Remove(patient(t), configs[2].Address))
	expectTip(t, start(t, successor)...)
	if nodes[0].testify().Complete {
		t.Error("it is still a witness, though the newcomer and the other could commit without it")
	}
}

func TestANodeMayBeRestartedTheMomentAfterAnotherIsCutOff(t *testing.T) {
	virtual.Test(t, testANodeMayBeRestartedTheMomentAfterAnotherIsCutOff)
}

func testANodeMayBeRestartedTheMomentAfterAnotherIsCutOff(t *testing.T) {
	configs := create(t, 3)
	nodes := startFaulty(t, configs)
	saveTip(t, nodes[0].testNode)
	nodes[2].Cut.Store(true)
	nodes[1].halt()
	expectTip(t, start(t, configs[1])...)
}

func TestANodeThatHadStoppedCanStandInAsSoonAsItServes(t *testing.T) {
	virtual.Test(t, testANodeThatHadStoppedCanStandInAsSoonAsItServes)
}

func testANodeThatHadStoppedCanStandInAsSoonAsItServes(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	crash(nodes[2])
	eventually(t, "two witnesses", func() bool { return nodes[0].testify().Complete && nodes[1].testify().Complete })
	back := start(t, configs[2])[0]
	crash(nodes[0])
	saveTip(t, back)
}

// Were the two to commit, the witness would later vouch for a log that lacks their write.
func TestNothingCommitsWithoutAWitnessUntilThatHasBeenTold(t *testing.T) {
	virtual.Test(t, testNothingCommitsWithoutAWitnessUntilThatHasBeenTold)
}

func testNothingCommitsWithoutAWitnessUntilThatHasBeenTold(t *testing.T) {
	nodes := startFaulty(t, createHasty(t, 3))
	witness := nodes[0]
	giver := nodes[1]
	absent := nodes[2]
	absent.Cut.Store(true)
	eventually(t, "a witness", func() bool { return witness.testify().Complete })

	witness.Cut.Store(true)
	absent.Cut.Store(false)
	eventually(t, "the giver to say whom it waits for", func() bool {
		return strings.HasPrefix(must.Get(giver.ownReport())(t).Waiting, witness.cfg.Address+" to answer")
	})
	if giver.testWrite(t.Context(), 4*time.Second) == nil {
		t.Fatal("a write was committed without the witness")
	}

	witness.Cut.Store(false)
	eventually(t, "the pledges to end", func() bool {
		return !slices.ContainsFunc(nodes, func(n *faultyNode) bool { return len(n.pledges.all()) > 0 || n.testify().Complete })
	})
	witness.Cut.Store(true)
	saveTip(t, giver.testNode)
	expectTip(t, absent.testNode)
}

func TestAPledgeOutlastsTheRunThatGaveIt(t *testing.T) {
	virtual.Test(t, testAPledgeOutlastsTheRunThatGaveIt)
}

func testAPledgeOutlastsTheRunThatGaveIt(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	nodes[2].halt()
	awaitMissed(t, nodes[:2], 1)
	nodes[1].halt()
	given := start(t, configs[1])[0].pledges.all()[configs[0].Address]
	if given == nil || !slices.Equal(addressesOf(given.absent), []string{configs[2].Address}) {
		t.Errorf("it has pledged %v", given)
	}
}

func TestAWitnessThatHasRestartedVouchesForNothing(t *testing.T) {
	virtual.Test(t, testAWitnessThatHasRestartedVouchesForNothing)
}

func testAWitnessThatHasRestartedVouchesForNothing(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	nodes[2].halt()
	awaitMissed(t, nodes[:2], 1)
	nodes[1].halt()
	crash(nodes[0])
	openAside(t, configs[0])
	openAside(t, configs[1])
	expectWait(t, configs[1], configs[2].Address+" to answer")
}

func TestANodeThatIsStoppedBeforeItHasHeardTheOthersFindsAWitness(t *testing.T) {
	virtual.Test(t, testANodeThatIsStoppedBeforeItHasHeardTheOthersFindsAWitness)
}

func testANodeThatIsStoppedBeforeItHasHeardTheOthersFindsAWitness(t *testing.T) {
	nodes := startFaulty(t, create(t, 3))
	nodes[2].Cut.Store(true)
	nodes[1].updateRoll(func(roll *rollCall) {
		clear(roll.others)
		roll.ticks = 0
	})
	nodes[1].halt()
	if !nodes[0].testify().Complete {
		t.Error("it left with no witness, and so cannot start again")
	}
}

// A node sheds its pledge by a restart, if the absent and a node that has yet to pledge admit it.
func TestPledgesThatWereNeverHeldAtOneTimeMakeNoWitness(t *testing.T) {
	virtual.Test(t, testPledgesThatWereNeverHeldAtOneTimeMakeNoWitness)
}

func testPledgesThatWereNeverHeldAtOneTimeMakeNoWitness(t *testing.T) {
	nodes := start(t, create(t, 5)...)
	witness := nodes[0]
	quick := nodes[1]
	late := nodes[2]
	pledgeMethod.Serve(late.cfg.Methods, func(ctx context.Context, r pledgeRequest) (receipt, error) {
		for r.Witness == witness.cfg.Address && quick.pledges.all()[r.Witness] == nil {
			if err := late.sleep(ctx, retryEvery); err != nil {
				return receipt{}, err
			}
		}
		late.sleep(ctx, 3*pollEvery) // for the other to write, if it does not wait for this one
		quick.pledges.end(r.Witness, quick.pledges.all()[r.Witness])
		return late.pledge(ctx, r)
	})
	halt(nodes[3:]...)
	eventually(t, "the witness to find a pledge void", func() bool {
		err := witness.gatherPledges(patient(t))
		if err == nil {
			t.Fatal("it is a witness, though one of the others could commit with the absent")
		}
		return strings.Contains(err.Error(), errPledgeVoid.Error())
	})
}

// The write that upholds it could then commit without the witness, which need never learn of the change.
func TestNoPledgeIsUpheldOnceTheVotersHaveChanged(t *testing.T) {
	virtual.Test(t, testNoPledgeIsUpheldOnceTheVotersHaveChanged)
}

func testNoPledgeIsUpheldOnceTheVotersHaveChanged(t *testing.T) {
	nodes := start(t, create(t, 3)...)
	giver := nodes[0]
	voters := votersOf(giver.members())
	var receipts []receipt
	for _, witness := range []string{nodes[2].cfg.Address, "one that stays"} {
		receipts = append(receipts, must.Get(giver.pledge(patient(t), pledgeRequest{Witness: witness, Voters: voters}))(t))
	}
	must.Succeed(t, adminOf(t, giver.cfg).Remove(patient(t), nodes[2].cfg.Address))
	for _, given := range receipts {
		eventually(t, "the pledge to be found void", func() bool {
			_, err := giver.uphold(patient(t), given)
			if err == nil {
				t.Fatal("it upheld its pledge to", given.Witness)
			}
			return errors.Is(err, errPledgeVoid)
		})
	}
}
