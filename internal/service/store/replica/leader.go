package replica

// This file is the leader's side of insync.go. It runs the gate, and notes the nodes that hold it up.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/store/notes"
)

const (
	// noteAgainAfter separates two tries at a note.
	noteAgainAfter = 250 * time.Millisecond
	// stalledAfter is how long the cell waits for a note before it says so.
	stalledAfter = 2 * time.Second
)

var errNotLeading = errors.New("this node no longer leads")

// A gatekeeper is etcd's raft node, behind a gate.
type gatekeeper struct {
	raft.Node
	s *Replica

	mu      when.Mutex
	gate    *gate // of the last term that this node led
	pace    pace
	stalled time.Time // since when a note has been needed, or zero
	waiting string    // for what
}

func newGatekeeper(s *Replica, node raft.Node) *gatekeeper {
	return &gatekeeper{Node: node, s: s, gate: newGate(0, 0), pace: pace{followers: map[uint64]*follower{}}}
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
	if m.GetType() != raftpb.MsgAppResp && m.GetType() != raftpb.MsgHeartbeatResp {
		return k.Node.Step(ctx, m)
	}
	k.mu.Lock()
	g := k.gate
	if g.term == m.GetTerm() {
		g.heard[m.GetFrom()] = true
	}
	k.mu.Unlock()
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetIndex() == 0 {
		return k.Node.Step(ctx, m)
	}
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
		k.pace.majority = nil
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
		for _, a := range slices.Collect(g.awaited) {
			g.excused[a] = k.s.inside.cluster.IsIDRemoved(types.ID(a.id))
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

// keepNoting lets the cell go on without any node that holds it up.
func (k *gatekeeper) keepNoting() {
	s := k.s
	for s.sleep(s.ctx, signEvery) == nil {
		s.standstill.observe(time.Now(), s.etcd.CommittedIndex(), s.voter.last().Index)
		g, err := k.refresh()
		var lagging []absence
		if err == nil {
			lagging = k.tick(g)
		}
		if len(lagging) == 0 {
			k.stall(time.Time{}, "")
		}
		for _, a := range lagging {
			if err := k.leaveOut(g, a); err != nil {
				s.sleep(s.ctx, noteAgainAfter)
				break
			}
		}
	}
}

// tick returns the notes that are due.
func (k *gatekeeper) tick(g *gate) (lagging []absence) {
	followers := k.s.followersOf(g)
	slack := max(min(leastSlack+int(2*k.s.SyncTime()/signEvery), mostSlack), int(2*k.s.MajoritySync()/signEvery))
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pace.tick(g, followers, slack, k.s.signs.isGone)
	for a := range g.awaited {
		if k.pace.lags(a.id) && !slices.Contains(lagging, a) {
			lagging = append(lagging, a)
		}
	}
	return lagging
}

func (s *Replica) followersOf(g *gate) []member {
	return slices.DeleteFunc(votersOf(s.members()), func(m member) bool { return m.ID == g.self })
}

// leaveOut makes one try at a note.
func (k *gatekeeper) leaveOut(g *gate, a absence) error {
	s := k.s
	began := time.Now()
	address := s.addressOf(a.id)
	waiting := address + " to answer, or an archive to take a note of its absence: until then nothing is saved. An archive that was emptied or put back takes none. " + orProceed
	k.stall(began, waiting)
	fenced, err := s.note(wantedNote{a.book, g.term, a.id}, k.helpers(g, a.book))
	if fenced != 0 { // by a start that came to nothing, unless this node has been replaced
		claimed, err := s.archives().Claim(s.ctx, notes.Book{Secret: a.book.Secret, In: fenced}, g.term)
		if now := k.Status(); err == nil && now.RaftState == raft.StateLeader && now.GetTerm() == g.term {
			s.standIn(s.ctx, uint64(claimed.Highest))
		}
	}
	if err != nil && (fenced != 0 || !s.word.covers(address)) {
		s.noteComplaints.Do(func() { s.cfg.Log.Warn("cannot go on without a node yet", "node", address, "why", err) })
		return err
	}
	s.cfg.Log.Warn("going on without a node that is silent or slow", "node", address, "noted", err == nil, "took", time.Since(began).Round(time.Millisecond).String())
	k.change(g, func() {
		g.excused[a] = true
		k.pace.leaveOut(a.id)
	})
	return nil
}

// stall keeps the earliest time, until it is given none.
func (k *gatekeeper) stall(since time.Time, waiting string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stalled.IsZero() || since.IsZero() {
		k.stalled = since
	}
	k.waiting = waiting
}

// awaitedNote says what a leader waits for, if it can commit nothing for lack of a note.
func (k *gatekeeper) awaitedNote() (waiting string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.stalled) < stalledAfter {
		return ""
	}
	return k.waiting
}

func (s *Replica) archives() notes.Archives { return s.cfg.Archives }

func (s *Replica) addressOf(id uint64) string {
	if m := s.etcd.Cluster().Member(types.ID(id)); m != nil {
		return memberFrom(m).Address
	}
	return fmt.Sprintf("%x", id)
}
