package replica

import (
	"errors"
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
)

// checkNoneMissing fails if the files that a disk has show that it had another. etcd could run without that one,
// but it may be on its way, in a copy that has paused, and would then land on what the node has written.
func (f *files) checkNoneMissing(dir string) error {
	hasRun := slices.ContainsFunc(f.log.entries, func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 })
	if hasRun && f.db.file == nil {
		return errors.New("its database is missing, as if a copy had not ended")
	}
	// A file of the log is followed by another as soon as it is full. A power cut can come between, so that alone shows nothing.
	logs := named(datadir.ToWALDir(dir), "*.wal")
	if len(logs) == 0 || f.db.applied <= f.log.last().Index {
		return nil
	}
	last, err := os.Stat(slices.Max(logs))
	if err == nil && last.Size() > wal.SegmentSizeBytes {
		return errors.New("the last file of its log is missing, as if a copy had not ended")
	}
	return err
}
