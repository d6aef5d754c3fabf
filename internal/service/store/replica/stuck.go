package replica

// An admission takes a commit, and that commit may wait for the very node that asks. So a leader that commits nothing says so,
// and each node that is stopped then has it give way. Nothing else does, so an overloaded cell holds no election.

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
	return s.leading() && s.standstill.exceeds(time.Now(), max(stuckAfter, 2*timeoutSyncs*s.MajoritySync()))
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
	if leader.Waiting == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	gave, _ := giveWayMethod.Ask(ctx, s.peers.Apart(leader.Address), stoppedNode{who, s.sightings[leader.Address], leader.Term})
	return gave
}

// giveWayTo lets a cell that commits nothing go on without a stopped node, or else start again with it.
func (s *Replica) giveWayTo(ctx context.Context, n stoppedNode) (gave bool, _ error) {
	m, isMember := s.memberAt(n.Address)
	g, err := s.keeper.refresh()
	if err != nil || g.term != n.Term || n.Cluster != s.Era() || !isMember || !s.stuck() {
		return false, err
	}
	held, awaited := s.keeper.holdsBack(g, m.ID)
	switch {
	case held && awaited && n.Since < g.term:
		s.cfg.Log.Warn("going on without a node that has stopped", "node", n.Address)
		s.keeper.excuse(g, m.ID)
		return true, nil
	case held && awaited:
		// A stale leader may count what a disk has since forgotten. So only one that is elected while the node is stopped excuses it.
		return true, s.standIn(ctx, g.term+1)
	case held || n.ID != m.ID || m.Learner:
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

// holdsBack reports whether only the gate keeps raft from committing, and whether that waits for a node.
func (k *gatekeeper) holdsBack(g *gate, id uint64) (held, awaited bool) {
	followers := k.s.followersOf(g)
	k.mu.Lock()
	defer k.mu.Unlock()
	held = len(followers) == 0 || g.majorityHas(followers) > k.s.etcd.CommittedIndex()
	return held, slices.ContainsFunc(slices.Collect(g.awaited), func(a absence) bool { return a.id == id })
}

// excuse needs no note, since a node that has stopped vouches for nobody until a later term. It also unlists the node, or
// the term that admits it would wait for it again.
func (k *gatekeeper) excuse(g *gate, id uint64) {
	k.change(g, func() {
		for _, set := range g.sets {
			g.excused[absence{set.Book, id}] = true
		}
	})
	set, staying, _, _ := k.roster(g)
	k.s.writeSet(inSyncSet{set.Book, staying})
}
