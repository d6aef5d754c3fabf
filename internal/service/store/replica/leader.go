package replica

// This file is the leader's side of insync.go. It runs the gate.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/when"
)

var errNotLeading = errors.New("this node no longer leads")

// A gatekeeper is etcd's raft node, behind a gate.
type gatekeeper struct {
	raft.Node
	s *Replica

	relistNow chan struct{} // wakes keepListing
	relisting atomic.Bool   // it is weighing a list

	mu   when.Mutex
	gate *gate // of the last term that this node led
}

func newGatekeeper(s *Replica, node raft.Node) *gatekeeper {
	return &gatekeeper{Node: node, s: s, gate: newGate(0, 0), relistNow: make(chan struct{}, 1)}
}

// Step passes a follower's progress through the gate.
func (k *gatekeeper) Step(ctx context.Context, m *raftpb.Message) error {
	if k.s.saved.Load().contradicts(m) {
		k.s.stopAtFork(twoHistories(k.s.addressOf(m.GetFrom()), k.s.cfg.Address))
		return ErrStopped
	}
	if k.s.standing.Load().passedOverIn(m) {
		k.s.startAgain()
		return ErrStopped
	}
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetIndex() == 0 {
		return k.Node.Step(ctx, m)
	}
	k.mu.Lock()
	g := k.gate
	k.mu.Unlock()
	if g.term != m.GetTerm() {
		var err error
		g, err = k.refresh()
		if err != nil || g.term != m.GetTerm() {
			return nil // as if it were lost
		}
	}
	repeated := false
	k.change(g, func() {
		g.acked[m.GetFrom()] = max(g.acked[m.GetFrom()], m.GetIndex())
		repeated = m.GetIndex() <= g.told[m.GetFrom()]
	})
	if repeated { // which may end a probe
		return k.Node.Step(ctx, m)
	}
	return nil
}

// Advance is called once etcd has saved what raft gave it, so there may be more of the log to scan.
func (k *gatekeeper) Advance() {
	if k.s.leading() {
		k.mu.Lock()
		g := k.gate
		k.mu.Unlock()
		k.change(g, func() { k.scan(g) })
	}
	k.s.noteSaved()
	k.Node.Advance()
}

// change alters a gate, and tells raft of all that this lets through.
func (k *gatekeeper) change(g *gate, alter func()) {
	k.mu.Lock()
	alter()
	progress := g.release(k.s.etcd.CommittedIndex())
	k.mu.Unlock()
	for from, index := range progress {
		k.Node.Step(context.Background(), &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, To: &g.self, Term: &g.term, Index: &index})
	}
}

// scan takes in the entries that are new. If it cannot, the gate stays shut until the next refresh.
func (k *gatekeeper) scan(g *gate) {
	if len(g.sets) == 0 {
		return
	}
	entries, _ := k.s.entriesAfter(g.scanned)
	for _, e := range entries {
		set, err := setIn(k.s.aead, e)
		if err != nil {
			return
		}
		if set != nil {
			g.sets = append(g.sets, *set)
		}
		if removed, _ := removedBy(e); removed == g.self {
			g.removal = e.GetIndex()
		}
		g.scanned = e.GetIndex()
	}
}

// refresh returns the gate of the term that this node leads. That forgets the sets that have been replaced, and the nodes that have been removed.
func (k *gatekeeper) refresh() (*gate, error) {
	status := k.Status()
	if status.RaftState != raft.StateLeader {
		return nil, errNotLeading
	}
	set, applied, err := k.s.appliedSet()
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	if k.gate.term < status.GetTerm() {
		k.gate = newGate(status.GetTerm(), status.ID)
	}
	g := k.gate
	k.mu.Unlock()
	if g.term != status.GetTerm() {
		return nil, errNotLeading
	}
	k.change(g, func() {
		g.sets = []inSyncSet{set}
		g.scanned = applied
		k.scan(g)
		for _, id := range g.awaited() {
			g.excused[id] = k.s.inside.cluster.IsIDRemoved(types.ID(id))
		}
	})
	return g, nil
}

// appliedSet returns the set as of some committed entry, and an index that is no later than that.
func (s *Replica) appliedSet() (set inSyncSet, applied uint64, _ error) {
	applied, err := s.appliedThrough()
	if err != nil {
		return set, 0, err
	}
	kv, err := s.latest(inSyncKey)
	if kv == nil {
		return set, applied, err
	}
	h := newHistory()
	err = h.add(s.aead, kv)
	return h.InSync, applied, err
}

// appliedThrough returns an index that the database has, and after which the log is in memory. etcd's own leaves out a snapshot.
func (s *Replica) appliedThrough() (uint64, error) {
	first, _ := s.inside.entries.FirstIndex() // never fails
	if applied := s.etcd.AppliedIndex(); applied >= first-1 {
		return applied, nil
	}
	select {
	case <-s.etcd.ApplyWait(first - 1):
		return first - 1, nil
	default:
		return 0, errNotStarted
	}
}

// entriesAfter returns the rest of the log that this node has saved.
func (s *Replica) entriesAfter(index uint64) ([]*raftpb.Entry, error) {
	last, _ := s.inside.entries.LastIndex() // never fails
	if last <= index {
		return nil, nil
	}
	return s.inside.entries.Entries(index+1, last+1, math.MaxUint64)
}

// keepWatching notices a standstill, and lets the cell go on without a listed node that an operator says is off.
func (k *gatekeeper) keepWatching() {
	s := k.s
	var waiting backlog
	for s.sleep(s.ctx, signEvery) == nil {
		s.standstill.observe(time.Now(), s.etcd.CommittedIndex(), s.voter.last().Index)
		g, err := k.refresh()
		if err != nil {
			continue
		}
		k.yieldIfNarrow(g, &waiting)
		if k.leavesRemoval(g) {
			s.enterTerm(s.ctx, g.term+1)
		}
		for _, m := range k.holdingBack(g) {
			if s.word.covers(m.Address) {
				s.cfg.Log.Warn("going on without a node, on an operator's word", "node", m.Address)
				k.excuse(g, m.ID)
			}
		}
	}
}

// leavesRemoval reports whether a majority has the entry that removes the leader, which only another leader may commit.
func (k *gatekeeper) leavesRemoval(g *gate) bool {
	followers := k.s.followersOf(g)
	k.mu.Lock()
	defer k.mu.Unlock()
	return g.removal != 0 && g.majorityHas(followers) >= g.removal
}

// excuse holds for this term. The next would wait for the node again, so the set is emptied at once.
func (k *gatekeeper) excuse(g *gate, id uint64) {
	k.change(g, func() { g.excused[id] = true })
	signal(k.relistNow)
}

// holdingBack returns the listed nodes that lack what a majority has, and so keep raft from committing.
func (k *gatekeeper) holdingBack(g *gate) []member {
	followers := k.s.followersOf(g)
	k.mu.Lock()
	defer k.mu.Unlock()
	has := g.majorityHas(followers)
	if has <= k.s.etcd.CommittedIndex() {
		return nil
	}
	return slices.DeleteFunc(followers, func(m member) bool { return !slices.Contains(g.awaited(), m.ID) || g.acked[m.ID] >= has })
}

func (s *Replica) followersOf(g *gate) []member {
	return slices.DeleteFunc(votersOf(s.members()), func(m member) bool { return m.ID == g.self })
}

// awaitedListed says what a leader waits for, if a listed node keeps it from committing.
func (k *gatekeeper) awaitedListed() (waiting string) {
	k.mu.Lock()
	g := k.gate
	k.mu.Unlock()
	if !k.s.leading() || g.term != k.Status().GetTerm() {
		return ""
	}
	for _, m := range k.holdingBack(g) {
		if k.s.signs.isGone(m.Address) || k.s.stuck() {
			return m.Address + " to take writes: the cell had lost its margin, so nothing is saved without that node. Restart it, or mend its link or disk. " + orProceed
		}
	}
	return ""
}

func (s *Replica) addressOf(id uint64) string {
	if m := s.etcd.Cluster().Member(types.ID(id)); m != nil {
		return memberFrom(m).Address
	}
	return fmt.Sprintf("%x", id)
}
