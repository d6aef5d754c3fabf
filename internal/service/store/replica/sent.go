package replica

// etcd puts a database that the leader has sent in place by a rename, and syncs no folder. It then closes the old
// database, whose last commit records the new one's place in the log. If a power cut undid the rename, the old
// database would pass for having absorbed all that it missed. This file prevents that, and recognises such a copy.

import (
	"context"
	"errors"
	"io"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/base/durable"
)

var errLacksAbsorbed = errors.New("its database lacks writes that it claims to have absorbed")

// A renameSyncer is etcd's place in the log, which every commit of either database records.
type renameSyncer struct {
	cindex.ConsistentIndexer
	dir string
	log *zap.Logger
}

// SetBackend is etcd's first step after the rename.
func (r renameSyncer) SetBackend(b cindex.Backend) {
	if err := durable.SyncDir(datadir.ToSnapDir(r.dir)); err != nil {
		r.log.Panic("failed to open snapshot backend", zap.Error(err)) // as etcd does if the rename fails
	}
	r.ConsistentIndexer.SetBackend(b)
}

// checkAbsorbed fails if the disk shows that its database would have a later revision, had it come as far in the log as it says.
// The database that was sent shows that until etcd removes it, and after that the compactions which could not be made.
func (f *files) checkAbsorbed(dir string) error {
	revision := f.records.history.Revision
	for _, path := range named(datadir.ToSnapDir(dir), "*.snap.db") {
		if applied, sent := reachOf(path); applied <= f.db.applied && sent > revision {
			return errLacksAbsorbed
		}
	}
	converted := f.records.history.Conversion.Index
	for _, e := range f.log.entries {
		if e.GetIndex() > converted && e.GetIndex() <= f.db.applied && compactionIn(e) > max(revision, 1) {
			return errLacksAbsorbed
		}
	}
	return nil
}

// reachOf returns a database's place in the log and its revision, which is zero if it cannot be read.
func reachOf(path string) (applied uint64, revision int64) {
	file, err := os.Open(path)
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	v, err := viewOfHeads(file, int64(os.Getpagesize()))
	if err != nil {
		return 0, 0
	}
	db, err := openDatabase(v)
	if err != nil || db.applied == 0 {
		return 0, 0
	}
	db.walk(db.records, func(last element) error {
		if kv := new(mvccpb.KeyValue); viewRecord(last, kv) {
			revision = kv.ModRevision
		}
		return io.EOF
	})
	return db.applied, revision
}

// compactionIn returns the revision up to which an entry compacts, or zero.
func compactionIn(e *raftpb.Entry) int64 {
	const longest = 256 // far above a compaction's size, and spares the parsing of most writes
	var request pb.InternalRaftRequest
	if e.GetType() != raftpb.EntryNormal || len(e.Data) > longest || proto.Unmarshal(e.Data, &request) != nil {
		return 0
	}
	return request.GetCompaction().GetRevision()
}

// checkNotOutrun fails if most voters had a revision that this node lacks, though it has since applied all that they had.
// No witness can compare with such a copy once it has compacted past it.
func (s *Replica) checkNotOutrun(ctx context.Context) error {
	ctx, cancel := s.within(ctx, operatorPatience+maxTryFor)
	defer cancel()
	reports := s.survey(ctx, operatorPatience)
	if s.awaitLatest(ctx) != nil {
		return nil
	}
	own, err := s.history()
	ahead := 0
	others := s.otherVoters()
	for _, address := range others {
		if r := reports[address]; r.Running && r.Cluster == s.Era() && r.Damage == "" && r.Revision > own.Revision {
			ahead++
		}
	}
	if err != nil || 2*ahead <= len(others)+1 {
		return nil
	}
	return s.damaged(errLacksAbsorbed)
}
