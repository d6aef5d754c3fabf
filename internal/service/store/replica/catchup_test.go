package replica

import (
	"context"
	"io"
	stdlog "log"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func copyOf(t *testing.T, dir string) string {
	kept := t.TempDir()
	must.Succeed(t, os.CopyFS(kept, os.DirFS(dir)))
	return kept
}

// A faultyNode can be cut off, or made to keep its log from one other node.
type faultyNode struct {
	*testNode
	cutter
	starved atomic.Pointer[testNode]
}

func startFaulty(t *testing.T, configs []Config) []*faultyNode {
	configs = slices.Clone(configs)
	nodes := make([]*faultyNode, len(configs))
	for i := range configs {
		n := new(faultyNode)
		nodes[i] = n
		n.hook(&configs[i])
		dial := configs[i].Dial
		configs[i].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if victim := n.starved.Load(); victim != nil && victim.cfg.Address == address {
				return nil, net.ErrClosed
			}
			return dial(ctx, network, address)
		}
	}
	for i, opened := range start(t, configs...) {
		n := nodes[i]
		etcd := *opened.raft.Load()
		n.testNode = opened
		n.raft.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if victim := n.starved.Load(); victim != nil && victim.etcd.MemberID().String() == r.Header.Get("X-Server-From") {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			etcd.ServeHTTP(w, r)
		}))))
	}
	return nodes
}

func reportOf(t *testing.T, via *testNode, address string) report {
	r, _ := reportMethod.Ask(patient(t), via.peers.Apart(address), caller{})
	return r
}

// A node is admitted with an old disk, and one of the others is lost before it
// has been sent anything. Its vote would elect the third.
func TestAnOldDiskHasNoVoteUntilItHasCaughtUp(t *testing.T) {
	virtual.Test(t, testAnOldDiskHasNoVoteUntilItHasCaughtUp)
}

func testAnOldDiskHasNoVoteUntilItHasCaughtUp(t *testing.T) {
	configs := create(t, 3)
	old := configs[2]
	old.Dir = copyOf(t, old.Dir)
	nodes := startFaulty(t, configs)
	lost := nodes[0]
	third := nodes[1]
	victim := nodes[2].testNode
	saveTip(t, victim)
	victim.halt()

	lost.starved.Store(victim)
	third.starved.Store(victim)
	returned := launch(t, old)
	eventually(t, "the old disk to be admitted", func() bool { return reportOf(t, victim, old.Address).Running })
	lost.Cut.Store(true)
	eventually(t, "no leader", func() bool { return third.etcd.Lead() == 0 })
	third.starved.Store(nil)
	eventually(t, "the old disk to wait for the lost node", func() bool {
		if third.etcd.Lead() != 0 {
			t.Fatal("a leader was elected with the vote of a node that was behind")
		}
		return strings.Contains(reportOf(t, victim, old.Address).Waiting, lost.cfg.Address+" to answer")
	})

	lost.starved.Store(nil)
	lost.Cut.Store(false)
	back := returned()
	lost.Cut.Store(true) // now that it has caught up, its vote counts
	expectTip(t, back)
	must.Succeed(t, back.save(t, Change{Key: "later"}))
	lost.Cut.Store(false)
}

// By its own log, such a node is the only member, and could elect itself.
func TestADiskFromBeforeTheClusterGrew(t *testing.T) {
	virtual.Test(t, testADiskFromBeforeTheClusterGrew)
}

func testADiskFromBeforeTheClusterGrew(t *testing.T) {
	first := create(t, 1)[0]
	start(t, first)[0].halt()
	old := first
	old.Dir = copyOf(t, first.Dir)

	founder := start(t, first)[0]
	var joiners []Config
	for range 2 {
		cfg := first
		cfg.Dir = t.TempDir()
		cfg.Address = freeAddress()
		_, err := founder.add(patient(t), cfg.Address)
		must.Succeed(t, err)
		joiners = append(joiners, cfg)
		old.Peers = append(old.Peers, cfg.Address)
	}
	others := startFaulty(t, joiners)
	must.Succeed(t, founder.Swap(patient(t), Change{Key: "k", Value: []byte("saved")}, 0))
	founder.halt()

	for _, n := range others {
		n.starved.Store(founder)
	}
	returned := launch(t, old)
	eventually(t, "the old disk to be admitted", func() bool { return reportOf(t, founder, old.Address).Running })
	for range 3 * electionTicks { // longer than any election is put off
		if reportOf(t, founder, old.Address).Leader {
			t.Fatal("it elected itself")
		}
		others[0].sleep(t.Context(), tickEvery)
	}
	for _, n := range others {
		n.starved.Store(nil)
	}
	if e, err := returned().Get(patient(t), "k"); err != nil || string(e.Value) != "saved" {
		t.Errorf("it read %q, %v", e.Value, err)
	}
}

type stepCounter struct {
	raft.Node
	steps int
}

func (c *stepCounter) Step(context.Context, *raftpb.Message) error {
	c.steps++
	return nil
}

func TestANodeThatIsBehindHearsOnlyALaterLeader(t *testing.T) {
	for _, c := range []struct {
		kind  raftpb.MessageType
		term  uint64
		steps int
	}{
		{raftpb.MsgApp, 5, 1},
		{raftpb.MsgSnap, 6, 1},
		{raftpb.MsgHeartbeat, 4, 0}, // raft would panic at a commit beyond its log
		{raftpb.MsgPreVote, 6, 0},
		{raftpb.MsgVote, 6, 0},
		{raftpb.MsgTimeoutNow, 5, 0},
	} {
		var node stepCounter
		a := abstainer{Node: &node, etcd: new(etcdserver.EtcdServer), floor: floor{Term: 5, Index: 1}}
		must.Succeed(t, a.Step(t.Context(), &raftpb.Message{Type: &c.kind, Term: &c.term}))
		if node.steps != c.steps {
			t.Errorf("%v of term %d reached raft %d times", c.kind, c.term, node.steps)
		}
	}
}

func TestAColdStartVotesOnlyAboveItsBar(t *testing.T) {
	for name, c := range map[string]struct {
		term  uint64
		last  position
		steps int
	}{
		"the best log":           {6, position{4, 9}, 1},
		"a shorter one":          {6, position{4, 8}, 0},
		"a longer, but older":    {6, position{3, 20}, 0},
		"a term that has passed": {5, position{4, 9}, 0},
	} {
		var node stepCounter
		a := abstainer{Node: &node, etcd: new(etcdserver.EtcdServer), log: raft.NewMemoryStorage(), bar: bar{Log: position{4, 9}, Term: 5}}
		must.Succeed(t, a.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &c.term, LogTerm: &c.last.Term, Index: &c.last.Index}))
		if node.steps != c.steps {
			t.Errorf("%s reached raft %d times", name, node.steps)
		}
	}
}

func (*stepCounter) ForgetLeader(context.Context) error { return nil }

// The best disk is elected, and loses its majority before the others have caught up from it.
func TestANodeThatIsBehindVotesAgainAfterLosingItsLeader(t *testing.T) {
	virtual.Test(t, testANodeThatIsBehindVotesAgainAfterLosingItsLeader)
}

func testANodeThatIsBehindVotesAgainAfterLosingItsLeader(t *testing.T) {
	log := raft.NewMemoryStorage()
	start := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
	must.Succeed(t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: start}))
	node := raft.RestartNode(&raft.Config{
		ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: log, MaxInflightMsgs: 1, CheckQuorum: true, PreVote: true,
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	})
	defer node.Stop()
	a := abstainer{Node: node, etcd: new(etcdserver.EtcdServer), log: log, bar: bar{Log: position{1, 9}, Term: 1}}
	fromBest := func(kind raftpb.MessageType, term uint64) {
		m := &raftpb.Message{Type: &kind, From: new(uint64(2)), To: new(uint64(1)), Term: &term, LogTerm: new(uint64(1)), Index: new(uint64(9))}
		must.Succeed(t, a.Step(t.Context(), m))
	}

	fromBest(raftpb.MsgHeartbeat, 2)
	fromBest(raftpb.MsgPreVote, 3)

	for limit := time.After(time.Minute); ; node.Advance() {
		select {
		case ready := <-node.Ready():
			for _, m := range ready.Messages {
				if m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() {
					return
				}
			}
		case <-limit:
			t.Fatal("the candidate was ignored")
		}
	}
}

// The leader admits the node, and sends it nothing for the rest of that term.
func TestANodeThatIsSentNothingAsksAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := startFaulty(t, create(t, 3))
		new(wiredCell).giveLead(t, nodes[0].testNode)
		leader := nodes[0]
		nodes[2].halt()
		saveTip(t, leader.testNode)
		admittedIn := leader.voter.Status().GetTerm() + 2
		leader.starved.Store(nodes[2].testNode)
		go func() {
			for leader.voter.Status().GetTerm() <= admittedIn && leader.sleep(t.Context(), pollEvery) == nil {
			}
			leader.starved.Store(nil)
		}()
		expectPromptReturn(t, nodes[2].testNode)
	})
}
