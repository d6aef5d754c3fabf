package replica

// This file lays out the disk of an [Image], as etcd's own restore of a snapshot does: a database, and a log that has
// nothing but the snapshot at which that stands.

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/base/durable"
)

// imageBatch is how many bytes of records wait in memory to be written.
const imageBatch = 16 << 20

var recordsBucket = schema.Key.String()

func (im *Image) layDisk(dir string, entries iter.Seq[Entry]) error {
	last := im.disk.Last
	at := position{1, (ordinalOf(last.Term)*termWeight+last.Index)*ranks + im.rank()}
	revision := im.disk.Revision*ranks + int64(im.rank())
	if err := durable.MkdirAll(datadir.ToSnapDir(dir), 0o700); err != nil {
		return err
	}
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, &bbolt.Options{NoSync: true, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	sum := ownSum{Compaction: revision, Revision: revision, Applied: at.Index}
	err = db.Update(func(tx *bbolt.Tx) error { return im.writeSettings(tx, at, revision) })
	if err == nil {
		sum.Digest, err = writeRecords(db, im.records(entries, conversion{at.Index, revision, im.committed * ranks}))
	}
	if err := errors.Join(err, db.Sync(), db.Close(), durable.SyncDir(datadir.ToSnapDir(dir))); err != nil {
		return err
	}
	return errors.Join(
		im.writeLog(dir, at),
		sum.write(dir),
		durable.WriteFile(filepath.Join(datadir.ToMemberDir(dir), keyCheckFile), im.cfg.derive(keyCheckFile), 0o600),
		writeLevelFile(dir),
	)
}

// records yields all that the database is to have, in the order of their revisions. The cluster's own keep their order,
// by which the guard tells two histories apart.
func (im *Image) records(entries iter.Seq[Entry], c conversion) iter.Seq[*mvccpb.KeyValue] {
	record := func(key string, value []byte, revision int64) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: []byte(key), Value: seal(im.values, value, []byte(key)), CreateRevision: revision, ModRevision: revision, Version: 1}
	}
	slices.SortFunc(im.own, func(a, b Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	return func(yield func(*mvccpb.KeyValue) bool) {
		for _, e := range im.own {
			if e.Key == inSyncKey { // every node has stopped, so the set could only make a start wait
				continue
			}
			if !yield(record(e.Key, e.Value, e.Revision*ranks)) {
				return
			}
		}
		for e := range entries {
			if !yield(record(dataSpace+e.Key, e.Value, c.Revision)) {
				return
			}
		}
		text, _ := json.Marshal(c) // plain structs always encode
		if yield(record(conversionKey, text, c.Revision)) {
			yield(record(levelKey, levelRecord(SpoolFormat.Newest), c.Revision))
		}
	}
}

func recordID(revision, place int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: place}, mvcc.NewRevBytes())
}

func writeRecords(db *bbolt.DB, records iter.Seq[*mvccpb.KeyValue]) (sum digest, err error) {
	var batch []element
	size := 0
	flush := func(tx *bbolt.Tx) (err error) {
		bucket := tx.Bucket([]byte(recordsBucket))
		bucket.FillPercent = 1 // they come in order
		for _, e := range batch {
			err = cmp.Or(err, bucket.Put(e.key, e.value))
		}
		batch = nil
		size = 0
		return err
	}
	for kv := range records {
		e := element{key: recordID(kv.ModRevision, sum.Records)}
		e.value, err = proto.Marshal(kv)
		sum.add(checksumOf(e), 1)
		batch = append(batch, e)
		size += len(e.value)
		if err == nil && size >= imageBatch {
			err = db.Update(flush)
		}
		if err != nil {
			return sum, err
		}
	}
	return sum, db.Update(flush)
}

func (im *Image) confState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, m := range im.disk.Members {
		if m.Learner {
			state.Learners = append(state.Learners, m.ID)
		} else {
			state.Voters = append(state.Voters, m.ID)
		}
	}
	return state
}

func (im *Image) writeSettings(tx *bbolt.Tx, at position, revision int64) error {
	members := map[string][]byte{}
	for _, m := range im.disk.Members {
		saved := etcdMember(m.ID, m.Address, m.Learner)
		members[saved.ID.String()], _ = json.Marshal(saved) // plain structs always encode
	}
	im.settings[schema.Members.String()] = members
	meta := im.settings[schema.Meta.String()]
	meta[string(schema.MetaConsistentIndexKeyName)] = binary.BigEndian.AppendUint64(nil, at.Index)
	meta[string(schema.MetaTermKeyName)] = binary.BigEndian.AppendUint64(nil, at.Term)
	meta[string(schema.MetaConfStateName)], _ = json.Marshal(im.confState()) // likewise
	meta[string(schema.ScheduledCompactKeyName)] = recordID(revision, 0)
	meta[string(schema.FinishedCompactKeyName)] = recordID(revision, 0)
	for name, settings := range im.settings {
		bucket, err := tx.CreateBucket([]byte(name))
		for key, value := range settings {
			if err == nil {
				err = bucket.Put([]byte(key), value)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (im *Image) writeLog(dir string, at position) error {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &im.disk.ID, ClusterID: &im.disk.Cluster})
	if err != nil {
		return err
	}
	syscall.ForkLock.RLock() // see log.go
	defer syscall.ForkLock.RUnlock()
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), metadata)
	if err != nil {
		return err
	}
	return errors.Join(
		w.SaveSnapshot(&walpb.Snapshot{Index: &at.Index, Term: &at.Term, ConfState: im.confState()}),
		w.Save(&raftpb.HardState{Term: &at.Term, Commit: &at.Index}, nil),
		w.Close(),
	)
}
