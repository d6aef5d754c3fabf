package replica

// An admission takes a commit, and that commit may wait for the very node that asks. So a leader gives way to a stopped node
// that it lists, and to any once it commits nothing. Only a narrow link does so too (yield.go), so an overloaded cell holds no election.

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// stuckAfter is how long a leader with quick disks may commit none of its entries.
const stuckAfter = 3 * time.Second

// A standstill is the time in which a node's log has had entries to commit, and none was.
type standstill struct {
	mu        sync.Mutex
	committed uint64
	since     time.Time
	stepDowns int
}

func (st *standstill) observe(now time.Time, committed, last uint64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if committed != st.committed || last <= committed || st.since.IsZero() {
		st.committed = committed
		st.since = now
		st.stepDowns = 0
	}
}

func (st *standstill) exceeds(now time.Time, patience time.Duration) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return !st.since.IsZero() && now.Sub(st.since) > patience
}

// takeStepDown reports whether one is due. Each leaves twice as long for the next, in which a follower can be sent the spool.
func (st *standstill) takeStepDown(now time.Time) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	due := now.Sub(st.since) > stuckAfter<<st.stepDowns
	if due {
		st.stepDowns++
	}
	return due
}

// stuck reports whether this node leads, and commits nothing.
func (s *Replica) stuck() bool {
	return s.leading() && s.standstill.exceeds(time.Now(), s.stuckPatience())
}

func (s *Replica) stuckPatience() time.Duration {
	return max(stuckAfter, 2*timeoutSyncs*s.MajoritySync())
}

// A stoppedNode asks a leader to give way.
type stoppedNode struct {
	applicant
	Since uint64 // a term that the leader was in while this node was already stopped
	Term  uint64 // the term that it has just been seen to lead
}

// askToGiveWay is the guard's side. It reports whether the leader did anything, after which the nodes must be surveyed again.
func (s *Replica) askToGiveWay(ctx context.Context, leader report, who applicant) bool {
	if s.sightings[leader.Address] == 0 {
		s.sightings[leader.Address] = leader.Term
	}
	lists := func(m member) bool {
		return m.Address == who.Address && slices.ContainsFunc(leader.sets(), func(set inSyncSet) bool { return slices.Contains(set.IDs, m.ID) })
	}
	if leader.Waiting == "" && !slices.ContainsFunc(leader.Members, lists) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	gave, _ := giveWayMethod.Ask(ctx, s.peers.Apart(leader.Address), stoppedNode{who, s.sightings[leader.Address], leader.Term})
	return gave
}

// standAside asks the same for a node that cannot start yet, and so gives no ID for which a leader would step down.
func (s *Replica) standAside(ctx context.Context, leader report) bool {
	return leader.Leader && s.askToGiveWay(ctx, leader, applicant{Address: s.cfg.Address, Cluster: leader.Cluster})
}

// A ledTerm is a term that this node still led after some time.
type ledTerm struct {
	term  uint64
	after time.Time
}

// giveWayUnasked is for a node that is not yet upgraded, and asks only to be admitted. Its report shows since when it has been stopped.
func (s *Replica) giveWayUnasked(ctx context.Context, a applicant) (gave bool) {
	began := time.Now()
	m, _ := s.memberAt(a.Address)
	g, err := s.keeper.refresh()
	if err != nil || !slices.Contains(s.keeper.holdingBack(g), m) {
		return false
	}
	r := s.reportFrom(voter{member: m})
	if r.Address != a.Address || r.Running || r.Listened < time.Since(began) {
		return false
	}
	if r.Listened < time.Since(s.led.after) {
		s.led = ledTerm{g.term, began}
	}
	gave, _ = s.giveWayTo(ctx, stoppedNode{a, s.led.term, g.term})
	return gave
}

// giveWayTo lets a cell that commits nothing go on without a stopped node, or else start again with it.
func (s *Replica) giveWayTo(ctx context.Context, n stoppedNode) (gave bool, _ error) {
	m, isMember := s.memberAt(n.Address)
	g, err := s.keeper.refresh()
	if err != nil || g.term != n.Term || n.Cluster != s.Era() || !isMember {
		return false, err
	}
	holders := s.keeper.holdingBack(g)
	awaited := slices.Contains(holders, m)
	switch {
	case awaited && n.Since < g.term:
		s.cfg.Log.Warn("going on without a node that has stopped", "node", n.Address)
		s.keeper.excuse(g, m.ID) // a node that has stopped vouches for nobody until a later term
		return true, nil
	case awaited:
		// A stale leader may count what a disk has since forgotten. So only one that is elected while the node is stopped excuses it.
		return true, s.standIn(ctx, g.term+1)
	case !s.stuck() || len(holders) > 0 || s.Lone() || n.ID != m.ID || m.Learner:
		return false, nil // a cold start with this node would not help
	case s.checkSomeArchive(ctx) != nil || !s.stuck() || !s.standstill.takeStepDown(time.Now()):
		return false, nil
	}
	s.cfg.Log.Warn("stepping down, since nothing is saved without a node that waits to start", "node", n.Address)
	return true, s.enterTerm(ctx, g.term+1)
}

// enterTerm makes this node a follower in a later term. With such a term, any message has raft take that up, and this one does nothing more.
func (s *Replica) enterTerm(ctx context.Context, term uint64) error {
	self := uint64(s.etcd.MemberID())
	return s.voter.Step(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &self, To: &self, Term: &term})
}
