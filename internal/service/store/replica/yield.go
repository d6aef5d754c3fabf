package replica

// Raft passes the lead only to an heir that has the leader's whole log, and waits half a second for that. A leader on a
// narrow link is always further ahead, while its heartbeats still arrive. So one that fails twice running lets the lead be taken.

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// yieldFor is time for two elections, should the heir lose the first. The former leader's log would win any.
	yieldFor = 3 * time.Second
	// runningWithin is how close two failures must be.
	runningWithin = 10 * time.Second
)

// A yielding is a leader's record of its tries at passing the lead.
type yielding struct {
	mu     sync.Mutex
	failed time.Time
	until  time.Time
}

// fail reports whether it is time to yield.
func (y *yielding) fail(now time.Time) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	if now.Sub(y.failed) > runningWithin {
		y.failed = now
		return false
	}
	y.failed = time.Time{}
	y.until = now.Add(yieldFor)
	return true
}

// yields reports that raft's clock is to stand still, so that this node sends no heartbeat and stands for no election.
func (s *Replica) yields() bool {
	s.yielding.mu.Lock()
	defer s.yielding.mu.Unlock()
	return time.Now().Before(s.yielding.until) && (s.leading() || s.etcd.Lead() == raft.None)
}

// PassLead makes the node at an address the leader, if this one is. No write is taken meanwhile.
func (s *Replica) PassLead(ctx context.Context, address string) error {
	heir, found := s.memberAt(address)
	if !found {
		return errors.New("it is no member")
	}
	self := uint64(s.etcd.MemberID())
	err := s.etcd.MoveLeader(ctx, self, heir.ID)
	status := s.voter.Status()
	if err == nil || status.RaftState != raft.StateLeader || !s.othersCanElect() || !s.yielding.fail(time.Now()) {
		return err
	}
	// This is only an early election. Writes that no other node has are lost, and their nodes make them again.
	s.cfg.Log.Warn("letting the others take the lead, since it could not be passed on", "to", address)
	stand := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &heir.ID, Term: new(status.GetTerm())}
	(*s.inside.transport).Send([]*raftpb.Message{stand})
	return err
}

// othersCanElect reports whether a majority without this node is well, and hears one another.
func (s *Replica) othersCanElect() bool {
	others := s.otherVoters()
	well := 0
	for _, address := range others {
		last, heard := s.signs.lastFrom(address)
		if heard && !last.Sick && len(others)-len(last.Unheard) > (len(others)+1)/2 {
			well++
		}
	}
	return well > (len(others)+1)/2
}
