//go:build slowbugs

package replica

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/storetest"
)

const (
	// minute stands for limits.AbsentAfter.
	minute = time.Second
	// returnWithin is many times what a node needs to start and serve.
	returnWithin = 8 * time.Second

	keptOut = "the node that was started again does not serve"
)

// A wiredCell has a cutter for the calls of each node to each other.
type wiredCell struct {
	nodes []*testNode
	calls map[[2]string]*storetest.Cutter
}

// createWired logs nothing, since a marked test may print only its failure.
func createWired(t *testing.T, size int) (*wiredCell, []Config) {
	c := &wiredCell{calls: map[[2]string]*storetest.Cutter{}}
	configs := create(t, size)
	for i := range configs {
		cfg := &configs[i]
		cfg.Log = slog.New(slog.DiscardHandler)
		cfg.absentAfter = minute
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

// allowWitness gives a node the time to become a witness, or to cease to be one. It need not do either.
func allowWitness(n *testNode, is bool) {
	for began := time.Now(); n.testify().Complete != is && time.Since(began) < minute+pledgePatience; {
		time.Sleep(pollEvery)
	}
}

// expectReturn starts a node that has stopped, and expects it to serve, with the tip.
func expectReturn(t *testing.T, n *testNode) {
	t.Helper()
	opened := openAside(t, n.cfg)
	for began := time.Now(); opened.Load() == nil; time.Sleep(pollEvery) {
		if time.Since(began) > returnWithin {
			r, _ := reportMethod.Ask(patient(t), adminOf(t, n.cfg).peers.Apart(n.cfg.Address), caller{})
			t.Fatal(keptOut+": it waits for", r.Waiting)
		}
	}
	back := &testNode{Replica: opened.Load()}
	expectTip(t, back)
	must.Succeed(t, back.save(t, Change{Key: "later", Value: []byte("saved")}))
}

func TestANodeRestartsWhileTheLinkBetweenTheOthersIsBroken(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1115", keptOut) {
		return
	}
	c := startWired(t, 3)
	c.block(c.nodes[1], c.nodes[2])
	c.block(c.nodes[2], c.nodes[1])
	crash(c.nodes[0])
	expectReturn(t, c.nodes[0])
}

func TestALeaderRestartsWhileAnotherNodeCanCallNobody(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1115", keptOut) {
		return
	}
	c := startWired(t, 3)
	mute := c.nodes[2]
	c.block(mute, c.nodes[0])
	c.block(mute, c.nodes[1])
	crash(c.nodes[0])
	allowWitness(c.nodes[1], true)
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
	t.Parallel()
	if known.Bug(t, "1116", keptOut) {
		return
	}
	nodes := startWired(t, 3).nodes
	hangDisk(t, nodes[2])
	must.Succeed(t, nodes[0].save(t, Change{Key: "meanwhile", Value: []byte("saved")}))
	allowWitness(nodes[0], true)
	crash(nodes[1])
	expectReturn(t, nodes[1])
}

func TestANodeThatWasDownWhileAWitnessWasRemovedRejoins(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1117", keptOut) {
		return
	}
	nodes := startWired(t, 5).nodes
	witness := nodes[2]
	down := nodes[3]
	down.halt()
	admin := adminOf(t, nodes[0].cfg)
	must.Succeed(t, admin.Remove(patient(t), nodes[4].cfg.Address))
	eventually(t, "a witness", func() bool { return witness.testify().Complete })
	must.Succeed(t, admin.Remove(patient(t), witness.cfg.Address))
	witness.halt()
	expectReturn(t, down)
}

func TestTwoNodesRestartInTurnLongAfterTheThirdHasGone(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1118", keptOut) {
		return
	}
	c := startWired(t, 3)
	nodes := c.nodes
	for _, n := range nodes[:2] {
		c.block(n, nodes[2])
		c.block(nodes[2], n)
	}
	eventually(t, "a witness", func() bool { return nodes[0].testify().Complete })
	nodes[1].halt()
	cfg := nodes[1].cfg
	cfg.absentAfter = time.Hour // so that the crash comes before a minute that is counted from this start
	allowWitness(start(t, cfg)[0], true)
	crash(nodes[0])
	expectReturn(t, nodes[0])
}

func TestANodeRestartsAfterAnotherHasDiedWhileRejoining(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1119", keptOut) {
		return
	}
	nodes := startWired(t, 3).nodes
	nodes[2].halt()
	emptied := applicant{Address: nodes[2].cfg.Address, Cluster: nodes[0].Era()}
	eventually(t, "a learner", func() bool { return errorOf(nodes[0].admit(patient(t), emptied)) == nil })
	allowWitness(nodes[0], true)
	nodes[1].halt()
	expectReturn(t, nodes[1])
}

func TestANodeRestartsWhileNobodyCanCallAnother(t *testing.T) {
	t.Parallel()
	for restarted, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			if known.Bug(t, "1247", keptOut) {
				return
			}
			c := startWired(t, 3)
			sound := c.nodes[:2]
			c.block(sound[0], c.nodes[2])
			c.block(sound[1], c.nodes[2])
			awaitMissed(t, sound, 1)
			time.Sleep(2 * minute) // their testimonies come and go
			crash(sound[restarted])
			allowWitness(sound[1-restarted], false)
			expectReturn(t, sound[restarted])
		})
	}
}
