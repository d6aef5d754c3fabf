package replica

// This file measures and bounds what etcd keeps in memory.

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/service/limits"
)

const (
	// mostForCatchingUp is minutes of a busy cell's log, in which even the largest spool is sent.
	mostForCatchingUp = 512 << 20
	// trimEvery is seldom, since a trim goes through every entry.
	trimEvery = time.Second
	// mostLag, in entries, is about AwayLogFor of an idle cell. So what is deleted does not linger for a follower that is stuck.
	mostLag = 10_000
	// catchUpWithin is how long the log is kept for a node that has come back.
	catchUpWithin = 30 * time.Second
)

// Keys returns how many keys etcd has in memory. A deleted one counts until its history is compacted.
func (s *Replica) Keys() int64 { return s.keys.Load() }

// LogMemory returns the bytes of etcd's log that are in memory.
func (s *Replica) LogMemory() int64 { return s.logMemory.Load() }

func (s *Replica) countKeys() int64 {
	s.readMu.RLock()
	defer s.readMu.RUnlock()
	if s.ctx.Err() != nil {
		return 0
	}
	// An open read keeps a snapshot from replacing the index meanwhile.
	tx := s.etcd.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer tx.End()
	return indexSize(s.etcd)
}

func (s *Replica) keepTrimmingLog() {
	var need logNeed
	for s.sleep(s.ctx, trimEvery) == nil {
		present, absent := s.divide(votersOf(s.members()), s.hears)
		needed := need.tick(len(absent) > 0, s.etcd.AppliedIndex())
		if lagging := s.laggingAt(present); needed == 0 || lagging > 0 && lagging < needed {
			needed = lagging
		}
		s.logNeeded.Store(needed)
		s.logMemory.Store(s.trimLog(limits.LogBytes))
	}
}

// laggingAt returns how far the slowest of some followers has got, or zero. Only a leader knows.
func (s *Replica) laggingAt(followers []member) (index uint64) {
	status := s.voter.Status()
	for _, m := range followers {
		has := status.Progress[m.ID].Match
		if has > 0 && has+mostLag > status.GetCommit() && (index == 0 || has < index) {
			index = has
		}
	}
	return index
}

// A logNeed works out where in the log a node that is away would go on. Every node keeps that, since any may lead by then.
type logNeed struct {
	whole      [3]uint64 // how far the log was applied at the last ticks with nobody away, the latest first
	away, back time.Duration
}

// tick returns the first entry that is needed, or zero.
func (n *logNeed) tick(anyAway bool, applied uint64) uint64 {
	switch {
	case anyAway:
		n.away += trimEvery
		n.back = 0
	case n.away > 0 && n.back < catchUpWithin && n.whole[len(n.whole)-1] > 0: // for one that started late, no place is known
		n.back += trimEvery
	default:
		*n = logNeed{whole: [...]uint64{applied, n.whole[0], n.whole[1]}}
	}
	if n.away == 0 || n.away > limits.AwayLogFor {
		return 0
	}
	return n.whole[len(n.whole)-1] // a node is missed only some time after it has gone
}

// trimLog drops old entries from memory, and returns the size of all that are left. Of those up to etcd's latest
// snapshot, of which it takes one every hundred entries, it keeps LogEntries that take at most limit bytes. It keeps more:
//
//   - for a follower that is being sent the spool, and will need them next: as much as that is large, up to mostForCatchingUp;
//   - for a node that is away or lags: all that it needs, for as long as that is less to send than the spool.
func (s *Replica) trimLog(limit int) (size int64) {
	log := s.inside.entries
	// None of these can fail in memory.
	snapshot, _ := log.Snapshot()
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	entries, _ := log.Entries(first, last+1, math.MaxUint64) // there are none if etcd has just dropped some
	droppable := snapshot.GetMetadata().GetIndex()

	count := limits.LogEntries
	if s.inside.sendingSpools.Load() > 0 {
		limit += int(min(s.sentSize.Load(), mostForCatchingUp))
		count = math.MaxInt
	}
	needed := s.logNeeded.Load()
	if needed < first || needed-first >= uint64(len(entries)) || sizeOf(entries[needed-first:]) > min(s.used.Load(), limits.AwayLogBytes) {
		needed = math.MaxUint64
	}
	for _, e := range slices.Backward(entries) {
		if e.GetIndex() <= droppable {
			limit -= len(e.GetData())
			count--
		}
		if (limit < 0 || count < 0) && e.GetIndex() < needed {
			log.Compact(e.GetIndex()) // it fails only if etcd was quicker
			break
		}
		size += int64(len(e.GetData()))
	}
	return size
}

func sizeOf(entries []*raftpb.Entry) (size int64) {
	for _, e := range entries {
		size += int64(len(e.GetData()))
	}
	return size
}
