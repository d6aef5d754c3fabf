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

// awaitReady returns once a write of etcd's own has come back through the log.
func (s *Store) awaitReady(ctx context.Context) error {
	for {
		select {
		case <-s.etcd.ReadyNotify():
			return nil
		case <-time.After(complainEvery):
			s.cfg.Log.Warn("not serving yet", "waiting_for", s.standing.Load().Waiting)
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return errStopped
		}
	}
}

// catchUp returns once this node has applied all that was committed before it
// started, and has a vote.
func (s *Store) catchUp(ctx context.Context) error {
	if err := s.reachFloor(ctx); err != nil {
		return err
	}
	if err := s.awaitReady(ctx); err != nil {
		return err
	}
	id := s.etcd.MemberID()
	err := s.persist(ctx, func(ctx context.Context) error {
		if err := s.etcd.LinearizableReadNotify(ctx); err != nil {
			return err
		}
		var err error
		switch m := s.etcd.Cluster().Member(id); {
		case m == nil:
			err = errStopped
		case m.IsLearner:
			_, err = s.etcd.PromoteMember(ctx, uint64(id))
		case peerAddress(m.PeerURLs) != s.cfg.Address:
			_, err = s.etcd.UpdateMember(ctx, etcdMember(uint64(id), s.cfg.Address, false))
		}
		return err
	})
	if err == nil {
		s.stand(true, "")
	}
	return err
}
