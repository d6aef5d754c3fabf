package replica

// This file measures and bounds what etcd keeps in memory.

import (
	"math"
	"slices"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// mostForCatchingUp is minutes of a busy cell's log, in which even the largest spool is sent.
const mostForCatchingUp = 512 << 20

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

// trimLog drops old entries from memory, so that those up to etcd's latest snapshot take at most limit
// bytes, and returns the size of all that are left. etcd takes one every hundred entries. A follower that is being sent
// the spool will need them next, so meanwhile the limit is higher by the size of that, up to mostForCatchingUp.
func (s *Replica) trimLog(limit int) (size int64) {
	if s.inside.sendingSpools.Load() > 0 {
		limit += int(min(s.sentSize.Load(), mostForCatchingUp))
	}
	log := s.inside.entries
	// None of these can fail in memory.
	snapshot, _ := log.Snapshot()
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	entries, _ := log.Entries(first, last+1, math.MaxUint64) // there are none if etcd has just dropped some
	for _, e := range slices.Backward(entries) {
		if e.GetIndex() <= snapshot.GetMetadata().GetIndex() {
			limit -= len(e.GetData())
		}
		if limit < 0 {
			log.Compact(e.GetIndex()) // it fails only if etcd was quicker
			break
		}
		size += int64(len(e.GetData()))
	}
	return size
}
