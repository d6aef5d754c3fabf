package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/when"
)

// syncWindow holds a few syncs even of an idle cluster, whose fences are written five times a second.
const syncWindow = 600 * time.Millisecond

// HearingShare is the part of a sync's time that is left between two rounds, for the messages that have waited for the first,
// and for the writes that its answers bring.
const HearingShare = 10

const (
	// A node sends and answers nothing while it syncs. So raft's timeouts, and a try, last for timeoutSyncs of a majority's syncs at least.
	timeoutSyncs = 4
	// slowSync is where that makes them longer than they are anyway.
	slowSync = electionTicks * tickEvery / timeoutSyncs
)

// A patientNode is etcd's raft node, whose clock runs slowly while every majority has a slow disk. No other leader would do better then.
type patientNode struct {
	raft.Node
	s      *Replica
	ticked time.Time // etcd makes one Tick at a time
}

func (n *patientNode) Tick() {
	if !n.s.yields() && time.Since(n.ticked) >= timeoutSyncs*n.s.MajoritySync()/electionTicks {
		n.ticked = time.Now()
		n.Node.Tick()
	}
}

// MajoritySync returns how long the quickest majority needs for a sync, if that is slow, and otherwise zero.
func (s *Replica) MajoritySync() time.Duration { return time.Duration(s.majoritySync.Load()) }

// ownSync is this node's part in that. A disk that hangs is not to be waited for, nor remembered as slow.
func (s *Replica) ownSync() time.Duration {
	took := max(time.Duration(s.timed.took.Load()), s.timed.busyFor())
	if took < slowSync || took > hungAfter {
		return 0
	}
	return took
}

// A timedLog is etcd's log on the disk, and times each write that is synced.
type timedLog struct {
	storage.Storage
	term    atomic.Uint64             // the latest that it has been given to save
	since   atomic.Pointer[time.Time] // when it was, until that is done
	took    atomic.Int64              // see quickest; as of the last that has ended
	written atomic.Int64              // bytes of entries

	mu     when.Mutex
	began  time.Time // of the write that is under way, or zero
	recent []synced  // those that ended within syncWindow of the last

	last      uint64    // the index of the last entry
	committed time.Time // when that was known to be committed, or zero
}

type synced struct {
	ended time.Time
	took  time.Duration
}

func (l *timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	votes := state.GetTerm() > l.term.Load()
	l.term.Store(max(l.term.Load(), state.GetTerm()))
	l.since.Store(new(time.Now()))
	defer l.since.Store(nil)
	l.noteProgress(state, entries)
	l.written.Add(sizeOf(entries))
	if len(entries) > 0 || votes {
		l.begin(time.Now())
		defer func() {
			l.end(time.Now())
			l.took.Store(int64(l.quickest(time.Now())))
		}()
	}
	return l.Storage.Save(state, entries)
}

func (l *timedLog) noteProgress(state *raftpb.HardState, entries []*raftpb.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(entries) > 0 {
		l.last = entries[len(entries)-1].GetIndex()
		l.committed = time.Time{}
	}
	if l.committed.IsZero() && state.GetCommit() >= l.last {
		l.committed = time.Now()
	}
}

// inRound reports, at a leader, that the nodes are probably still syncing its last entries, or hearing that they are committed.
// No other node is given more than twice this one's time, or the majority's, so with quick disks the rounds between distant nodes overlap.
func (l *timedLog) inRound(now time.Time, majority time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.began.IsZero() || len(l.recent) == 0 {
		return !l.began.IsZero()
	}
	last := l.recent[len(l.recent)-1]
	round := max(last.took, majority)
	if l.committed.IsZero() {
		return last.took+now.Sub(last.ended) < 2*round
	}
	return now.Sub(l.committed) < round/HearingShare
}

func (l *timedLog) begin(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.began = now
}

func (l *timedLog) end(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = slices.DeleteFunc(l.recent, func(s synced) bool { return now.Sub(s.ended) > syncWindow })
	l.recent = append(l.recent, synced{now, now.Sub(l.began)})
	l.began = time.Time{}
}

// busyFor returns how long the write that is under way has taken, if there is one.
func (l *timedLog) busyFor() time.Duration {
	if since := l.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// quickest is what tells a slow disk from a busy one, on which some syncs are still quick.
func (l *timedLog) quickest(now time.Time) (took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.recent) == 0 {
		return 0
	}
	last := l.recent[len(l.recent)-1]
	took = last.took
	if now.Sub(last.ended) > syncWindow && !l.began.IsZero() {
		return max(took, now.Sub(l.began)) // the disk may have stopped altogether
	}
	for _, s := range l.recent {
		if now.Sub(s.ended) <= syncWindow {
			took = min(took, s.took)
		}
	}
	return took
}

// SyncTime returns how long this node's disk has lately needed to sync the log.
func (s *Replica) SyncTime() time.Duration { return s.timed.quickest(time.Now()) }

// Leading reports whether this node leads its cluster.
func (s *Replica) Leading() bool { return s.leading() }

// PassLead makes the node at an address the leader, if this one is. No write is taken meanwhile.
func (s *Replica) PassLead(ctx context.Context, address string) error {
	m, found := s.memberAt(address)
	if !found {
		return errors.New("it is no member")
	}
	return s.etcd.MoveLeader(ctx, uint64(s.etcd.MemberID()), m.ID)
}

// OtherVoters returns the addresses of the other nodes that have a vote.
func (s *Replica) OtherVoters() []string { return s.otherVoters() }
