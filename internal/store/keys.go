package store

import (
	"reflect"
	"sync"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Keys returns how many keys etcd has in memory. A deleted one counts until its history is compacted.
func (s *Store) Keys() int64 { return s.keys.Load() }

// countKeys reads the size of etcd's index by name. The only public way is to walk the index, during
// which nothing is applied. If another version of etcd has other names it returns zero, and a test fails.
func (s *Store) countKeys() int64 {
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
