package replica

// This file measures and bounds what etcd keeps in memory. etcd offers no way to do either, so it
// is reached by the names of its fields. With another version's names nothing is done, and tests fail.

import (
	"math"
	"reflect"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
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
	log := s.raftLog()
	if log == nil {
		return 0
	}
	// Neither of these can fail in memory.
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	if last < first {
		return 0
	}
	entries, _ := log.Entries(first, last+1, math.MaxUint64)
	for _, e := range entries {
		size += int64(len(e.GetData()))
	}
	return size
}

// countKeys reads the size of etcd's index. The only public way is to walk the index, during
// which nothing is applied.
func (s *Replica) countKeys() int64 {
	s.readMu.RLock()
	defer s.readMu.RUnlock()
	if s.ctx.Err() != nil {
		return 0
	}
	// An open read keeps a snapshot from replacing the index meanwhile.
	tx := s.etcd.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer tx.End()
	lock := field(s.etcd, "kv", "store", "kvindex", "RWMutex")
	length := field(s.etcd, "kv", "store", "kvindex", "tree", "length")
	if !lock.IsValid() || lock.Type() != reflect.TypeFor[sync.RWMutex]() || !length.CanInt() {
		return 0
	}
	indexMu := (*sync.RWMutex)(lock.Addr().UnsafePointer())
	indexMu.RLock()
	defer indexMu.RUnlock()
	return length.Int()
}

// raftLog returns etcd's entries in memory, or nil.
func (s *Replica) raftLog() *raft.MemoryStorage {
	log := field(s.etcd, "r", "raftStorage")
	if !log.IsValid() || log.Type() != reflect.TypeFor[*raft.MemoryStorage]() {
		return nil
	}
	return (*raft.MemoryStorage)(log.UnsafePointer())
}

// sendingSpool reports whether a follower is being sent the whole spool, or may be.
func (s *Replica) sendingSpool() bool {
	sending := field(s.etcd, "inflightSnapshots")
	if !sending.IsValid() || sending.Type() != reflect.TypeFor[atomic.Int64]() {
		return true
	}
	return (*atomic.Int64)(sending.Addr().UnsafePointer()).Load() != 0
}

// trimLog drops old entries from memory, so that those up to etcd's latest snapshot take at most limit
// bytes. It takes one every hundred entries. Like etcd, it drops none while a follower is being sent
// the spool, since that follower will need them next.
func (s *Replica) trimLog(limit int) {
	log := s.raftLog()
	if log == nil || s.sendingSpool() {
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
