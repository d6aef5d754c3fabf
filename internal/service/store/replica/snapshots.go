package replica

import (
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"example.org/wick/internal/base/when"
)

// A snapshotter is etcd's log, but saves the node's own snapshots in the background. Each takes a checkpoint and several
// syncs, during which etcd would apply nothing, and all nodes come to it together. It only lets old log be dropped,
// so nothing need wait for it.
type snapshotter struct {
	storage.Storage
	applied         func() uint64
	awaitCheckpoint func()
	replacing       func() error // is called before the leader's database takes the place of the node's own
	log             *zap.Logger

	saving     when.Mutex // held until a snapshot is saved, so that they keep their order
	background atomic.Pointer[raftpb.Snapshot]
}

// SaveSnap waits for one that the leader has sent, which is the start of this node's log from now on.
func (l *snapshotter) SaveSnap(snapshot *raftpb.Snapshot) error {
	l.saving.Lock()
	if snapshot.GetMetadata().GetIndex() > l.applied() {
		defer l.saving.Unlock()
		if err := l.replacing(); err != nil {
			return err
		}
		return l.save(snapshot)
	}
	l.background.Store(snapshot)
	go func() {
		defer l.saving.Unlock()
		if err := l.save(snapshot); err != nil {
			l.log.Panic("failed to save snapshot", zap.Error(err)) // as etcd does
		}
		if err := l.Storage.Release(snapshot); err != nil {
			l.log.Panic("failed to release wal", zap.Error(err))
		}
	}()
	return nil
}

// save lets a start skip the log up to a point, so the database's file must have come that far.
func (l *snapshotter) save(snapshot *raftpb.Snapshot) error {
	l.awaitCheckpoint()
	return l.Storage.SaveSnap(snapshot)
}

// Release drops the log before a snapshot, and follows each SaveSnap.
func (l *snapshotter) Release(snapshot *raftpb.Snapshot) error {
	if snapshot == l.background.Load() {
		return nil
	}
	return l.Storage.Release(snapshot)
}

func (l *snapshotter) Close() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	return l.Storage.Close()
}
