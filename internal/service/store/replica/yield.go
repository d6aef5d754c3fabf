package replica

// A leader on a narrow link slows every node alike, and its heartbeats still arrive. It cannot pass the lead on, since
// raft gives that only to an heir that has the whole log. So it lets the lead be taken.
//
// Slow disks and processors hold heartbeats up as much as appends, and raft sees to those.

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// yieldFor is time for two elections, should the heir lose the first. The former leader's log would win any.
	yieldFor = 3 * time.Second
	// If every link is narrow, a new leader only has the same writes to send again. So it leads for leastLead first, and
	// for twice as long after each time that it has yielded, until it has not for yieldMemory.
	leastLead   = 15 * time.Second
	yieldMemory = 10 * time.Minute
)

// A backlog says when a leader's entries have waited too long for a majority. It has no clock or I/O.
type backlog struct {
	term    uint64
	elected time.Time
	ends    []logEnd    // that a majority lacks, the oldest first
	yields  []time.Time // within yieldMemory
}

type logEnd struct {
	index uint64
	at    time.Time
}

func (b *backlog) observe(now time.Time, term, last, majorityHas uint64) (waited time.Duration) {
	if term != b.term {
		*b = backlog{term: term, elected: now, yields: b.yields}
	}
	if len(b.ends) == 0 || b.ends[len(b.ends)-1].index < last {
		b.ends = append(b.ends, logEnd{last, now})
	}
	b.ends = slices.DeleteFunc(b.ends, func(e logEnd) bool { return e.index <= majorityHas })
	if len(b.ends) == 0 {
		return 0
	}
	return now.Sub(b.ends[0].at)
}

// takeYield reports whether the leader has had its time.
func (b *backlog) takeYield(now time.Time) bool {
	b.yields = slices.DeleteFunc(b.yields, func(at time.Time) bool { return now.Sub(at) > yieldMemory })
	if now.Sub(b.elected) < leastLead<<len(b.yields) {
		return false
	}
	b.yields = append(b.yields, now)
	b.elected = now
	return true
}

// yieldIfNarrow is called at each tick of a leader.
func (k *gatekeeper) yieldIfNarrow(g *gate, b *backlog) {
	s := k.s
	followers := s.followersOf(g)
	if len(followers) == 0 {
		return
	}
	k.mu.Lock()
	majorityHas := g.majorityHas(followers)
	heir := slices.MaxFunc(followers, func(a, b member) int { return cmp.Compare(g.acked[a.ID], g.acked[b.ID]) })
	fed := 0 // in this term, unlike one that waits to be sent the spool
	for _, m := range followers {
		if g.acked[m.ID] > 0 {
			fed++
		}
	}
	k.mu.Unlock()
	waited := b.observe(time.Now(), g.term, s.voter.last().Index, majorityHas)
	if waited <= s.stuckPatience() || 2*fed <= len(followers)+1 || !s.othersCanElect() {
		return
	}
	if due := b.takeYield(time.Now()); !due {
		return
	}
	// This is only an early election. Writes that no other node has are lost, and their nodes make them again.
	s.cfg.Log.Warn("letting the others take the lead, since this node's writes are slow to reach them: check its link", "to", heir.Address)
	s.yielded.Store(new(time.Now()))
	(*s.inside.transport).Send([]*raftpb.Message{{Type: raftpb.MsgTimeoutNow.Enum(), From: &g.self, To: &heir.ID, Term: &g.term}})
}

// yields reports that raft's clock is to stand still, so that this node sends no heartbeat and stands for no election.
func (s *Replica) yields() bool {
	at := s.yielded.Load()
	return at != nil && time.Since(*at) < yieldFor && (s.leading() || s.etcd.Lead() == raft.None)
}

// othersCanElect reports whether a majority without this node is well, and hears one another.
func (s *Replica) othersCanElect() bool {
	others := s.otherVoters()
	well := 0
	for _, address := range others {
		last, heard := s.signs.lastFrom(address)
		if heard && !last.Sick && 2*(len(others)-len(last.Unheard)) > len(others)+1 {
			well++
		}
	}
	return 2*well > len(others)+1
}
