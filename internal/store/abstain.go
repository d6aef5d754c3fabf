package store

import (
	"context"
	"errors"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// leaderlessFor is how long a node that is behind waits for the others to elect
// a leader without it: two elections, at their slowest.
const leaderlessFor = 2 * 2 * electionTicks * tickEvery

var errLeaderless = errors.New("the leader was lost before this node had caught up")

// A floor is a place in the log that the others committed after a node came
// back. Below it, the node is behind. The zero floor holds nothing back.
type floor struct{ Term, Index uint64 }

func (f floor) above(etcd *etcdserver.EtcdServer) bool { return etcd.CommittedIndex() < f.Index }

// An abstainer is etcd's raft node, kept out of elections while it is behind.
// It still takes the log from a leader.
type abstainer struct {
	raft.Node
	etcd  *etcdserver.EtcdServer
	floor floor
}

// abstain puts an abstainer in front of the raft node of an etcd that has not started.
func abstain(etcd *etcdserver.EtcdServer, f floor) error {
	v := field(etcd, "r", "Node")
	if !v.CanAddr() || v.Type() != reflect.TypeFor[raft.Node]() {
		return errOtherEtcd
	}
	node := (*raft.Node)(v.Addr().UnsafePointer())
	*node = abstainer{*node, etcd, f}
	return nil
}

// Tick stops raft's clock, so that the node does not stand for election.
func (a abstainer) Tick() {
	if !a.floor.above(a.etcd) {
		a.Node.Tick()
	}
}

// Step drops requests to vote or to stand. It also drops whatever comes from
// before the floor's term: a leader of that time counts on what the disk forgot.
func (a abstainer) Step(ctx context.Context, m *raftpb.Message) error {
	kind := m.GetType()
	election := kind == raftpb.MsgPreVote || kind == raftpb.MsgVote || kind == raftpb.MsgTimeoutNow
	if a.floor.above(a.etcd) && (election || m.GetTerm() < a.floor.Term) {
		return nil
	}
	return a.Node.Step(ctx, m)
}

// reachFloor returns once this node is no longer behind, or with errLeaderless
// if there is nobody left to catch up from.
func (s *Store) reachFloor(ctx context.Context) error {
	for led := time.Now(); s.floor.above(s.etcd); {
		if time.Since(led) > leaderlessFor {
			return errLeaderless
		}
		if err := s.sleep(ctx, pollEvery); err != nil {
			return err
		}
		// With its clock stopped, raft would not notice that the leader is gone.
		if s.floor.above(s.etcd) && leaderOf(s.survey(ctx)) != "" {
			led = time.Now()
		}
	}
	return nil
}
