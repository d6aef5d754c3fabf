package replica

// This file measures and bounds what etcd keeps in memory.

import (
	"math"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// logBytes bounds the entries that are kept for a follower that lags. etcd bounds only their
// number, and while many upload each is a megabyte.
const logBytes = 96 << 20

// Keys returns how many keys etcd has in memory. A deleted one counts until its history is compacted.
func (s *Replica) Keys() int64 { return s.keys.Load() }

// LogMemory returns the bytes of etcd's log that are in memory.
func (s *Replica) LogMemory() int64 { return s.logMemory.Load() }

// measureLog adds up the entries that are in memory.
func (s *Replica) measureLog() (size int64) {
	log := s.inside.entries
	// Neither of these can fail in memory.
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	entries, _ := log.Entries(first, last+1, math.MaxUint64)
	for _, e := range entries {
		size += int64(len(e.GetData()))
	}
	return size
}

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
// bytes. It takes one every hundred entries. Like etcd, it drops none while a follower is being sent
// the spool, since that follower will need them next.
func (s *Replica) trimLog(limit int) {
	log := s.inside.entries
	if s.inside.sendingSpools.Load() != 0 {
		return
	}
	// Neither of these can fail in memory.
	first, _ := log.FirstIndex()
	snapshot, _ := log.Snapshot()
	last := snapshot.GetMetadata().GetIndex()
	if last < first {
		return
	}
	entries, _ := log.Entries(first, last+1, math.MaxUint64) // there are none if etcd has just dropped some
	for i := len(entries) - 1; i >= 0; i-- {
		limit -= len(entries[i].GetData())
		if limit < 0 {
			log.Compact(entries[i].GetIndex()) // it fails only if etcd was quicker
			return
		}
	}
}
