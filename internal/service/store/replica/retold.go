package replica

// etcd tells a watch that is behind from the disk, and silently drops a record whose key or revision is not one that the watch asked for.
// So the records are checked where etcd reads them, against its index, and a bad one ends the watches before they yield anything more.

import (
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A retelling checks the stretches of history that a store reads for its watches.
type retelling struct {
	store    mvcc.WatchableKV
	doubted  chan struct{}
	misreads atomic.Int64
}

// sinceNow returns a function that fails once a stretch has been found bad.
func (r *retelling) sinceNow() func() error {
	before := r.misreads.Load()
	return func() error {
		if r.misreads.Load() != before {
			return errCorrupt
		}
		return nil
	}
}

// agrees reports whether the records are all those of a stretch of revisions, and take each key from what the index had to what it has.
func (r *retelling) agrees(ids, records [][]byte, from, to int64) bool {
	versionAt, compacted := indexOf(r.store)
	last := max(from-1, compacted, 1) // the first write makes revision 2
	versions := map[string]int64{}    // of the keys that the last revision has changed so far
	settled := func() bool {
		defer clear(versions)
		for key, version := range versions {
			if version != versionAt([]byte(key), last) {
				return false
			}
		}
		return true
	}
	kv := new(mvccpb.KeyValue)
	var place int64 // of the next record in that revision
	for i, id := range ids {
		if !viewRecord(element{key: id, value: records[i]}, kv) || !nonNegative(id) {
			return false
		}
		if kv.ModRevision != last {
			if kv.ModRevision != last+1 || !settled() {
				return false
			}
			last++
			place = 0
		}
		was, again := versions[string(kv.Key)]
		if !again {
			was = versionAt(kv.Key, last-1)
		}
		whole := last > compacted // or else some of its records are gone, and the index lacks what came before
		if whole && (mvcc.BytesToRev(id).Sub != place || !follows(was, kv.Version)) {
			return false
		}
		versions[string(kv.Key)] = kv.Version
		place++
	}
	return last >= to && settled()
}

type retoldBackend struct {
	backend.Backend
	*retelling
}

func (b retoldBackend) ReadTx() backend.ReadTx { return retoldRead{b.Backend.ReadTx(), b.retelling} }

type retoldRead struct {
	backend.ReadTx
	*retelling
}

// UnsafeRange takes a range of records with no limit for a watch's: etcd asks for no other.
func (tx retoldRead) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (ids, records [][]byte) {
	if bucket.ID() != schema.Key.ID() || end == nil || limit != 0 {
		return tx.ReadTx.UnsafeRange(bucket, key, end, limit)
	}
	ids, records = tx.ReadTx.UnsafeRange(bucket, key, []byte{0xff}, 0) // it ends at the present, so a record beyond that has a bad ID
	if tx.agrees(ids, records, mvcc.BytesToRev(key).Main, mvcc.BytesToRev(end).Main-1) {
		return ids, records
	}
	tx.misreads.Add(1)
	signal(tx.doubted)
	return nil, nil
}
