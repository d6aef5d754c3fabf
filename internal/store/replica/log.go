package replica

import (
	"encoding/json"
	"errors"
	"io"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// This file handles etcd's log while etcd is not running.
//
// An open log is locked, and a child process shares that lock from its fork
// until its exec. etcd ends the process if it finds its log locked. So nothing
// may fork while a log is open here: that is what syscall.ForkLock is held for.

// createLog writes a new log, whose entries are committed.
func createLog(dir string, metadata []byte, entries []*raftpb.Entry) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	w, err := wal.Create(zap.NewNop(), dir, metadata)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		err = w.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(len(entries)))}, entries)
	}
	return errors.Join(err, w.Close())
}

// A raftLog is the part of the log since its last snapshot.
type raftLog struct {
	metadata pb.Metadata
	snapshot *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

func (l *raftLog) last() position {
	if len(l.entries) == 0 {
		return position{l.snapshot.GetTerm(), l.snapshot.GetIndex()}
	}
	e := l.entries[len(l.entries)-1]
	return position{e.GetTerm(), e.GetIndex()}
}

// readLog returns the log, and leaves it ready for etcd: unlocked, and with no torn end.
func readLog(dir string) (log *raftLog, err error) {
	keep := func(_ *wal.WAL, l *raftLog) error { log = l; return nil }
	// A child that was forked while etcd last ran here may still have the lock.
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(retryEvery) {
		err = withLog(dir, keep)
		if !errors.Is(err, fileutil.ErrLocked) || time.Now().After(deadline) {
			break
		}
	}
	// A torn last record was never synced, so never acknowledged.
	if errors.Is(err, io.ErrUnexpectedEOF) && repairLog(dir) {
		err = withLog(dir, keep)
	}
	return log, err
}

func repairLog(dir string) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return wal.Repair(zap.NewNop(), dir)
}

// commitAlone marks all of the log as committed, since its end may have been
// acknowledged without this node hearing so. A learner is given a vote as well.
func commitAlone(dir string, disk report) error {
	return withLog(dir, func(w *wal.WAL, log *raftLog) error {
		end := disk.Last.Index
		var promotion []*raftpb.Entry
		if !isVoter(disk.ID, disk.Members) {
			end++
			change := membership.ConfigChangeContext{Member: etcdMember(disk.ID, disk.Address, false), IsPromote: true}
			entry, err := addVoterEntry(position{disk.Term, end}, change)
			if err != nil {
				return err
			}
			promotion = append(promotion, entry)
		}
		log.state.Commit = &end
		return w.Save(log.state, promotion)
	})
}

func addVoterEntry(at position, change membership.ConfigChangeContext) (*raftpb.Entry, error) {
	context, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(change.ID)), Context: context})
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &at.Term, Index: &at.Index, Data: data}, err
}

// raiseTerm moves the log on to a later term, as if this node had stood in it and lost.
func raiseTerm(dir string, term uint64) error {
	return withLog(dir, func(w *wal.WAL, log *raftLog) error {
		log.state.Term = &term
		log.state.Vote = log.metadata.NodeID
		return w.Save(log.state, nil)
	})
}

// withLog calls use with the log open for writing, and with what it holds.
func withLog(dir string, use func(*wal.WAL, *raftLog) error) error {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 {
		return wal.ErrSnapshotNotFound
	}
	log := &raftLog{snapshot: snapshots[len(snapshots)-1]}

	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	w, err := wal.Open(zap.NewNop(), dir, log.snapshot)
	if err != nil {
		return err
	}
	var metadata []byte
	metadata, log.state, log.entries, err = w.ReadAll()
	if err == nil {
		err = proto.Unmarshal(metadata, &log.metadata)
	}
	if err == nil {
		err = use(w, log)
	}
	return errors.Join(err, w.Close())
}
