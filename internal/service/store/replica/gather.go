package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/when"
)

// gatherFor is how long after a beat the groups of nodes that are near take to reach their leader.
const gatherFor = 4 * time.Millisecond

// A gatherer is etcd's raft node, but as the leader it takes the writes of one beat together. Raft would send and sync the
// first before the next had come, and each round costs eight messages and three syncs.
//
// It also holds writes back until the round before them is over. etcd sends and applies nothing while it syncs its log. So
// if rounds overlapped, each of a commit's five messages would wait for a later round's sync, at one end or both.
//
// To raft, a write that is gathered is one that was slow on its way, and may likewise be lost.
type gatherer struct {
	raft.Node
	s *Replica

	mu      when.Mutex // held until raft has them, so that they keep their order
	entries []*raftpb.Entry
	timer   *time.Timer
}

func (g *gatherer) Propose(ctx context.Context, data []byte) error {
	if taken := g.gather(&raftpb.Entry{Data: data}); taken {
		return nil
	}
	return g.Node.Propose(ctx, data)
}

func (g *gatherer) Step(ctx context.Context, m *raftpb.Message) error {
	changesMembers := func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }
	if m.GetType() == raftpb.MsgProp && !slices.ContainsFunc(m.Entries, changesMembers) {
		if taken := g.gather(m.Entries...); taken {
			return nil
		}
	}
	return g.Node.Step(ctx, m)
}

func (g *gatherer) gather(entries ...*raftpb.Entry) (taken bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.entries == nil {
		now := time.Now()
		left := when.OnBeat(now.Add(-gatherFor), groupEvery).Add(gatherFor).Sub(now)
		onBeat := left <= gatherFor && !g.s.distant.Load()
		if !g.s.leading() || !onBeat && !g.s.timed.inRound(now, g.s.MajoritySync()) {
			return false
		}
		g.timer = time.AfterFunc(min(left, gatherFor), func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.release()
		})
	}
	g.entries = append(g.entries, entries...)
	if len(g.entries) >= g.s.signs.present() {
		g.release()
	}
	return true
}

func (g *gatherer) release() {
	g.timer.Stop()
	if g.entries == nil {
		return
	}
	if g.s.ctx.Err() == nil && g.s.leading() && g.s.timed.inRound(time.Now(), g.s.MajoritySync()) {
		g.timer.Reset(gatherFor)
		return
	}
	ctx, cancel := context.WithTimeout(g.s.ctx, tryFor) // with no leader, raft takes nothing
	defer cancel()
	g.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: g.entries})
	g.entries = nil
}
