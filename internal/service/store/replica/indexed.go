package replica

// No seal covers a record's revision or version, and those are what the condition of a write tests. One bad bit there would have a node
// confirm a write that the others refuse, or the reverse. So both are read from etcd's index, which is in memory.

import (
	"context"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

type indexedKV struct {
	mvcc.WatchableKV
	*retelling
}

// Restore takes a database that the leader has sent.
func (kv indexedKV) Restore(b backend.Backend) error {
	return kv.WatchableKV.Restore(retoldBackend{b, kv.retelling})
}

func (kv indexedKV) Read(mode mvcc.ReadTxMode, _ *traceutil.Trace) mvcc.TxnRead {
	return indexedRead{kv.WatchableKV.Read(mode, untraced()), kv.doubted}
}

func (kv indexedKV) Write(*traceutil.Trace) mvcc.TxnWrite { return kv.WatchableKV.Write(untraced()) }

type indexedRead struct {
	mvcc.TxnRead
	doubted chan struct{}
}

func (tx indexedRead) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	onDisk, err := tx.TxnRead.Range(ctx, key, end, o)
	if err != nil || len(onDisk.KVs) == 0 {
		return onDisk, err
	}
	o.FastKeysOnly = true
	indexed, err := tx.TxnRead.Range(ctx, key, end, o)
	if err != nil {
		return nil, err
	}
	for i, kv := range onDisk.KVs {
		if right := indexed.KVs[i]; kv.ModRevision != right.ModRevision || kv.Version != right.Version {
			kv.ModRevision = right.ModRevision
			kv.Version = right.Version
			signal(tx.doubted)
		}
	}
	return onDisk, nil
}
