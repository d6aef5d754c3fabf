package replica

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// A wiredCell has a cutter for the calls of each node to each other.
type wiredCell struct {
	nodes []*testNode
	calls map[[2]string]*storetest.Cutter
}

func createWired(t *testing.T, size int) (*wiredCell, []Config) {
	c := &wiredCell{calls: map[[2]string]*storetest.Cutter{}}
	configs := createNoted(t, size)
	for i := range configs {
		cfg := &configs[i]
		for _, to := range cfg.Peers {
			c.calls[[2]string{cfg.Address, to}] = new(storetest.Cutter)
		}
		cfg.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
			return c.calls[[2]string{cfg.Address, to}].Dial(ctx, network, to)
		}
	}
	return c, configs
}

// startWired returns a cell that has saved a tip, and whose first node leads.
func startWired(t *testing.T, size int) *wiredCell {
	c, configs := createWired(t, size)
	c.nodes = start(t, configs...)
	saveTip(t, c.nodes[0])
	c.giveLead(t, c.nodes[0])
	awaitInSync(t, c.nodes...)
	return c
}

func (c *wiredCell) giveLead(t *testing.T, to *testNode) {
	eventually(t, "the lead to move", func() bool {
		if !to.Leading() {
			to.voter.TransferLeadership(t.Context(), to.etcd.Lead(), uint64(to.etcd.MemberID()))
		}
		return to.Leading()
	})
}

// block drops all that passes on the connections that one node makes to another.
func (c *wiredCell) block(from, to *testNode) {
	c.calls[[2]string{from.cfg.Address, to.cfg.Address}].Cut.Store(true)
}

func (c *wiredCell) part(a, b *testNode) {
	c.block(a, b)
	c.block(b, a)
}

// expectReturn starts a node that has stopped, and expects it to serve, with the tip.
func expectReturn(t *testing.T, n *testNode) {
	t.Helper()
	back := start(t, n.cfg)[0]
	expectTip(t, back)
	must.Succeed(t, back.save(t, Change{Key: "later", Value: []byte("saved")}))
}

func TestANodeRestartsWhileTheLinkBetweenTheOthersIsBroken(t *testing.T) {
	virtual.Test(t, testANodeRestartsWhileTheLinkBetweenTheOthersIsBroken)
}

func testANodeRestartsWhileTheLinkBetweenTheOthersIsBroken(t *testing.T) {
	c := startWired(t, 3)
	c.part(c.nodes[1], c.nodes[2])
	crash(c.nodes[0])
	expectReturn(t, c.nodes[0])
}

func TestALeaderRestartsWhileAnotherNodeCanCallNobody(t *testing.T) {
	virtual.Test(t, testALeaderRestartsWhileAnotherNodeCanCallNobody)
}

func testALeaderRestartsWhileAnotherNodeCanCallNobody(t *testing.T) {
	c := startWired(t, 3)
	mute := c.nodes[2]
	c.block(mute, c.nodes[0])
	c.block(mute, c.nodes[1])
	crash(c.nodes[0])
	time.Sleep(4 * time.Second) // the other two may go on without it
	expectReturn(t, c.nodes[0])
}

// hangDisk holds up a node's writes to its log, and its reports, which wait for its database.
func hangDisk(t *testing.T, n *testNode) {
	for _, lock := range []sync.Locker{&n.readMu, &n.timed.mu} {
		lock.Lock()
		t.Cleanup(lock.Unlock)
	}
}

func TestANodeRestartsWhileTheDiskOfAnotherHangs(t *testing.T) {
	virtual.Test(t, testANodeRestartsWhileTheDiskOfAnotherHangs)
}

func testANodeRestartsWhileTheDiskOfAnotherHangs(t *testing.T) {
	nodes := startWired(t, 3).nodes
	hangDisk(t, nodes[2])
	must.Succeed(t, nodes[0].save(t, Change{Key: "meanwhile", Value: []byte("saved")}))
	awaitInSync(t, nodes[:2]...)
	crash(nodes[1])
	expectReturn(t, nodes[1])
}

func TestANodeRestartsTheMomentAfterTheDiskOfAnotherHangs(t *testing.T) {
	t.Parallel()
	for hung, role := range []string{"leader", "follower"} {
		virtual.Run(t, role, func(t *testing.T) {
			nodes := startWired(t, 3).nodes
			nodes[hung].timed.mu.Lock() // it still gives reports
			t.Cleanup(nodes[hung].timed.mu.Unlock)
			nodes[2].testWrite(t.Context(), signEvery)
			nodes[2].halt()
			expectReturn(t, nodes[2])
		})
	}
}

func TestOneOfFourRestartsWhileTwoLinksAreBroken(t *testing.T) {
	t.Parallel()
	for restarted := range 3 {
		virtual.Run(t, fmt.Sprint(restarted), func(t *testing.T) {
			c := startWired(t, 5)
			must.Succeed(t, adminOf(t, c.nodes[0].cfg).Remove(patient(t), c.nodes[4].cfg.Address))
			c.part(c.nodes[0], c.nodes[1])
			c.part(c.nodes[2], c.nodes[3])
			must.Succeed(t, c.nodes[0].testWrite(t.Context(), 5*time.Second))
			crash(c.nodes[restarted])
			// No node reaches all the others, so the one that is parted from the leader cannot serve.
			back := openAside(t, c.nodes[restarted].cfg)
			eventually(t, "a write", func() bool {
				writes := func(s *Replica) bool { return s != nil && s.testWrite(t.Context(), time.Second) == nil }
				return writes(back.Load()) || slices.ContainsFunc(c.nodes[:4], func(n *testNode) bool { return writes(n.Replica) })
			})
		})
	}
}

// vanish cuts a node off for good.
func (c *wiredCell) vanish(sick *testNode) {
	for _, n := range c.nodes {
		if n != sick {
			c.part(n, sick)
		}
	}
}

func TestTwoNodesServeAfterOneOfTwoSickDisksRecoversAndTheOtherIsLost(t *testing.T) {
	virtual.Test(t, testTwoNodesServeAfterOneOfTwoSickDisksRecoversAndTheOtherIsLost)
}

func testTwoNodesServeAfterOneOfTwoSickDisksRecoversAndTheOtherIsLost(t *testing.T) {
	c := startWired(t, 3)
	sound := c.nodes[0]
	mended := c.nodes[1]
	lost := c.nodes[2]
	mended.timed.mu.Lock()
	mend := sync.OnceFunc(mended.timed.mu.Unlock)
	t.Cleanup(mend)
	hangDisk(t, lost)
	sound.testWrite(t.Context(), time.Second) // which both begin to save
	for _, n := range []*testNode{mended, lost} {
		eventually(t, "word of a sick disk", func() bool {
			m, _ := sound.memberAt(n.cfg.Address)
			return n.diskIsSick() && sound.linked(m) && !sound.isPresent(m)
		})
	}
	c.vanish(lost)
	mend()
	eventually(t, "a write", func() bool { return sound.testWrite(t.Context(), 3*time.Second) == nil })
	expectTip(t, mended)
}

func TestANodeRestartsThoughAHungOneWasLostMeanwhile(t *testing.T) {
	virtual.Test(t, testANodeRestartsThoughAHungOneWasLostMeanwhile)
}

func testANodeRestartsThoughAHungOneWasLostMeanwhile(t *testing.T) {
	c := startWired(t, 3)
	sound := c.nodes[0]
	restarted := c.nodes[1]
	lost := c.nodes[2]
	hangDisk(t, lost)
	restarted.halt()
	eventually(t, "the stop to be noticed", func() bool { return !sound.hears(member{Address: restarted.cfg.Address}) })
	c.vanish(lost)
	expectReturn(t, restarted)
}

func TestANodeThatWasDownWhileTwoWereRemovedRejoins(t *testing.T) {
	virtual.Test(t, testANodeThatWasDownWhileTwoWereRemovedRejoins)
}

func testANodeThatWasDownWhileTwoWereRemovedRejoins(t *testing.T) {
	nodes := startWired(t, 5).nodes
	down := nodes[3]
	down.halt()
	admin := adminOf(t, nodes[0].cfg)
	must.Succeed(t, admin.Remove(patient(t), nodes[4].cfg.Address))
	must.Succeed(t, admin.Remove(patient(t), nodes[2].cfg.Address))
	nodes[2].halt()
	expectReturn(t, down)
}

func TestTwoNodesRestartInTurnLongAfterTheThirdHasGone(t *testing.T) {
	virtual.Test(t, testTwoNodesRestartInTurnLongAfterTheThirdHasGone)
}

func testTwoNodesRestartInTurnLongAfterTheThirdHasGone(t *testing.T) {
	c := startWired(t, 3)
	nodes := c.nodes
	for _, n := range nodes[:2] {
		c.part(n, nodes[2])
	}
	nodes[1].halt()
	start(t, nodes[1].cfg)
	crash(nodes[0])
	expectReturn(t, nodes[0])
}

func TestANodeRestartsAfterAnotherHasDiedWhileRejoining(t *testing.T) {
	virtual.Test(t, testANodeRestartsAfterAnotherHasDiedWhileRejoining)
}

func testANodeRestartsAfterAnotherHasDiedWhileRejoining(t *testing.T) {
	nodes := startWired(t, 3).nodes
	nodes[2].halt()
	emptied := applicant{Address: nodes[2].cfg.Address, Cluster: nodes[0].Era()}
	eventually(t, "a learner", func() bool { return errorOf(nodes[0].admit(patient(t), emptied)) == nil })
	nodes[1].halt()
	expectReturn(t, nodes[1])
}

func TestANodeRestartsWhileNobodyCanCallAnother(t *testing.T) {
	t.Parallel()
	for restarted, role := range []string{"leader", "follower"} {
		virtual.Run(t, role, func(t *testing.T) {
			c := startWired(t, 3)
			sound := c.nodes[:2]
			c.block(sound[0], c.nodes[2])
			c.block(sound[1], c.nodes[2])
			awaitInSync(t, sound...)
			crash(sound[restarted])
			expectReturn(t, sound[restarted])
		})
	}
}

// The one that crashed may have gone on with the silent one, and be back on an old disk. Nothing shows that it has not.
func TestANodeThatCrashesBeforeTheListWaitsForTheThirdOrAnOperator(t *testing.T) {
	t.Parallel()
	for crashed, role := range []string{"leader", "follower"} {
		for _, end := range []string{"return", "proceed"} {
			virtual.Run(t, role+", "+end, func(t *testing.T) {
				c := startWired(t, 3)
				cfg := c.nodes[crashed].cfg
				c.vanish(c.nodes[2])
				crash(c.nodes[crashed])
				opened := launch(t, cfg)
				expectWait(t, cfg, c.nodes[2].cfg.Address+" to answer")
				if c.nodes[1-crashed].testWrite(t.Context(), 10*time.Second) == nil {
					t.Fatal("a write was committed on nobody's word")
				}
				expectWait(t, cfg, orProceed)
				if end == "return" {
					c.mend()
				} else {
					crash(c.nodes[2])
					must.Succeed(t, adminOf(t, cfg).Proceed(patient(t)))
				}
				expectTip(t, opened(), c.nodes[1-crashed])
			})
		}
	}
}

func TestANodeRestartsWhileALinkFailsOneWay(t *testing.T) {
	virtual.Test(t, testANodeRestartsWhileALinkFailsOneWay)
}

func testANodeRestartsWhileALinkFailsOneWay(t *testing.T) {
	c := startWired(t, 3)
	c.block(c.nodes[0], c.nodes[1])
	crash(c.nodes[2])
	expectReturn(t, c.nodes[2])
}

// The others may reach no majority, or the leader may be unable to call them.
func TestALeaderAdmitsANodeInANewTermWithNoHeir(t *testing.T) {
	virtual.Test(t, testALeaderAdmitsANodeInANewTermWithNoHeir)
}

func testALeaderAdmitsANodeInANewTermWithNoHeir(t *testing.T) {
	c := startWired(t, 3)
	leader := c.nodes[0]
	returning := applicant{c.nodes[2].cfg.Address, leader.Era(), uint64(c.nodes[2].etcd.MemberID())}
	crash(c.nodes[2])
	reportMethod.Serve(c.nodes[1].cfg.Methods, func(context.Context, caller) (report, error) { return report{}, errNotStarted })
	eventually(t, "an admission", func() bool {
		c.giveLead(t, leader)
		before := leader.voter.Status().GetTerm()
		as, err := leader.admit(patient(t), returning)
		if err == nil && as.Floor.Term <= before {
			t.Errorf("it was admitted in term %d, in which it may have voted", as.Floor.Term)
		}
		return err == nil
	})
}

func TestANodeWithNoLeaderSaysWhomItLacksAndWhatToDo(t *testing.T) {
	virtual.Test(t, testANodeWithNoLeaderSaysWhomItLacksAndWhatToDo)
}

func testANodeWithNoLeaderSaysWhomItLacksAndWhatToDo(t *testing.T) {
	nodes := startWired(t, 3).nodes
	crash(nodes[1])
	hangDisk(t, nodes[2])
	eventually(t, "both to be named", func() bool {
		waiting := must.Get(nodes[0].ownReport())(t).Waiting
		return strings.Contains(waiting, "start "+nodes[1].cfg.Address) && strings.Contains(waiting, "mend the disk of "+nodes[2].cfg.Address)
	})
}

// A leader's call for votes can overtake its last entries, which a follower then answers with a bare term.
func TestALeaderThatStoodAgainDoesNotTakeALateAnswerForAnEmptyLog(t *testing.T) {
	virtual.Test(t, testALeaderThatStoodAgainDoesNotTakeALateAnswerForAnEmptyLog)
}

func testALeaderThatStoodAgainDoesNotTakeALateAnswerForAnEmptyLog(t *testing.T) {
	c := startWired(t, 3)
	leader := c.nodes[0]
	follower := uint64(c.nodes[2].etcd.MemberID())
	crash(c.nodes[2]) // so that it gives no other answer
	eventually(t, "a late answer in a new term", func() bool {
		c.giveLead(t, leader)
		as, err := leader.admitVoter(patient(t), follower, tryFor)
		if err != nil {
			return false
		}
		late := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &follower, Term: &as.Floor.Term}
		must.Succeed(t, leader.voter.Step(patient(t), late))
		progress, leads := leader.voter.Status().Progress[follower]
		if leads && (progress.State != tracker.StateProbe || progress.Next == 1) {
			t.Error("it sends the follower everything from the start:", &progress)
		}
		return leads
	})
}
