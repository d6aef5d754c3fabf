package replica

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// This file reads a disk while etcd is not running. A disk is one of four things,
// and only the first may be taken to hold nothing:
//
//	empty       it has no data at all
//	sound       its log reads back, and every value in its database opens
//	damaged     it was read, and is not what was written
//	unreadable  the system refused, so nothing is known

var errOtherKey = errors.New("saved under another key")

// readDisk reports how far this node had got. It fails if the disk is unreadable.
func readDisk(cfg Config) (report, error) {
	r := report{Address: cfg.Address, history: newHistory()}
	r.Level = readLevelFile(cfg.Dir)
	if err := checkLevel(r.Level); err != nil {
		return r, fmt.Errorf("%s: %w", cfg.Dir, err)
	}
	empty, err := isEmpty(cfg.Dir)
	if err == nil && !empty {
		err = r.readFrom(cfg)
	}
	_, fromSystem := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
	case err == errOtherKey:
		return r, fmt.Errorf("the data in %s was %w: give this node its cluster's latest key file, and check that the disk is from this node's cell", cfg.Dir, err)
	case errors.Is(err, bbolterrors.ErrTimeout) || errors.Is(err, fileutil.ErrLocked):
		return r, fmt.Errorf("%s is in use: stop the node that is running on it", cfg.Dir)
	case errors.Is(err, errDanglingLink) || fromSystem && !errors.Is(err, os.ErrNotExist):
		return r, unreadable(cfg.Dir, err)
	default:
		r.Damage = err.Error()
	}
	if len(r.Members) == 1 && r.Members[0].ID == r.ID && r.Members[0].Address != r.Address {
		// A lone node is free to move.
		r.Roll[r.Members[0].Address] = removed
		r.Members[0].Address = r.Address
	}
	r.Idle, r.Copied = readStamp(cfg.Dir)
	return r, nil
}

func unreadable(dir string, err error) error {
	return fmt.Errorf("the data in %s cannot be opened (%w): it may be sound, so keep it. "+
		"Check that the disk is mounted and has room, and that all of the folder belongs to the user who runs the node", dir, err)
}

func checkKey(cfg Config) error {
	check, err := os.ReadFile(filepath.Join(datadir.ToMemberDir(cfg.Dir), keyCheckFile))
	switch {
	case err != nil:
		return err
	case len(check) == 0:
		return errors.New("its files are empty")
	case !bytes.Equal(check, cfg.derive(keyCheckFile)) && !cfg.isRevoked(check):
		return errOtherKey
	}
	return nil
}

// readFrom takes in the log even if the database is damaged, so that the others
// can still see whether this disk is ahead of theirs.
func (r *report) readFrom(cfg Config) error {
	if err := checkKey(cfg); err != nil {
		return err
	}
	// Each takes about a second on a large spool, and a restart waits for both.
	var db database
	var dbErr error
	var reading sync.WaitGroup
	reading.Go(func() { db, dbErr = readDatabase(cfg, datadir.ToBackendFileName(cfg.Dir)) })
	log, err := readLog(datadir.ToWALDir(cfg.Dir))
	reading.Wait()
	if err != nil {
		return err
	}
	r.Cluster = log.metadata.GetClusterID()
	r.ID = log.metadata.GetNodeID()
	r.Term = log.state.GetTerm()
	r.Last = log.last()

	if snapshot := log.snapshot.GetIndex(); dbErr == nil && db.applied < snapshot {
		db, dbErr = readReceivedDatabase(cfg, snapshot)
	}
	if dbErr != nil {
		return dbErr
	}
	r.Members = db.members
	r.history = db.history
	r.Commit = max(db.applied, log.state.GetCommit())
	values := newAEAD(cfg, "values")
	for _, e := range log.entries {
		if e.GetIndex() <= db.applied {
			continue
		}
		if err := r.replay(values, e); err != nil {
			return err
		}
	}
	return db.damage
}

// replay takes in an entry that the log has and the database lacks.
func (r *report) replay(values cipher.AEAD, e *raftpb.Entry) error {
	committed := e.GetIndex() <= r.Commit
	if e.GetType() == raftpb.EntryConfChange {
		if !committed {
			return nil
		}
		return r.changeMembers(e.Data)
	}
	if !bytes.Contains(e.Data, []byte(rollSpace)) {
		return nil // as nearly always, and far quicker than parsing
	}
	var request pb.InternalRaftRequest
	if err := proto.Unmarshal(e.Data, &request); err != nil {
		return err
	}
	for _, op := range request.GetTxn().GetSuccess() {
		put := op.GetRequestPut()
		address, ok := bytes.CutPrefix(put.GetKey(), []byte(rollSpace))
		if !ok {
			continue
		}
		is, err := unseal(values, put.Value, put.Key)
		if err != nil {
			return err
		}
		// An invitation may have been committed without this node hearing so. A removal must be certain.
		if committed || status(is) != removed {
			r.Roll[string(address)] = status(is)
		}
	}
	return nil
}

// changeMembers applies a change that the log has and the database lacks.
func (r *report) changeMembers(entry []byte) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry, &change); err != nil {
		return err
	}
	i := slices.IndexFunc(r.Members, func(m member) bool { return m.ID == change.GetNodeId() })
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		if i >= 0 {
			r.Members = slices.Delete(r.Members, i, i+1)
		}
		return nil
	}
	var c membership.ConfigChangeContext
	if err := json.Unmarshal(change.Context, &c); err != nil {
		return err
	}
	switch {
	case i >= 0 && c.IsPromote:
		r.Members[i].Learner = false
	case i >= 0:
		r.Members[i].Address = peerAddress(c.PeerURLs)
	case !c.IsPromote:
		r.Members = append(r.Members, memberFrom(&c.Member))
	}
	return nil
}

// A database is what the guard needs of etcd's.
type database struct {
	applied uint64 // how much of the log it has absorbed
	members []member
	history history
	damage  error // of a single record; the rest can still be salvaged
}

// readReceivedDatabase is for a node that stopped between receiving a database and putting it in place.
func readReceivedDatabase(cfg Config, snapshot uint64) (database, error) {
	db, err := readDatabase(cfg, filepath.Join(datadir.ToSnapDir(cfg.Dir), fmt.Sprintf("%016x.snap.db", snapshot)))
	if err == nil && db.applied < snapshot {
		return db, errors.New("its database is missing, or older than its log")
	}
	return db, err
}

func readDatabase(cfg Config, path string) (db database, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverMalformed(&err)
	db.history = newHistory()
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return db, nil // etcd has yet to run here, or lost power as it began
	}
	file, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockPatience, MmapFlags: mapWholeFile})
	if err != nil {
		return db, err
	}
	defer file.Close()
	err = file.View(func(tx *bbolt.Tx) error {
		if info.Size() < tx.Size() { // the pages that are read below may all lie before the cut
			db.damage = errors.New("its database is cut short")
		}
		meta := tx.Bucket(schema.Meta.Name())
		members := tx.Bucket(schema.Members.Name())
		records := tx.Bucket(schema.Key.Name())
		if meta == nil || members == nil || records == nil {
			return nil
		}
		if index := meta.Get(schema.MetaConsistentIndexKeyName); len(index) == 8 {
			db.applied = binary.BigEndian.Uint64(index)
		}
		return errors.Join(db.readMembers(members), db.readRecords(newAEAD(cfg, "values"), records))
	})
	return db, err
}

// recoverMalformed turns a panic into an error. bbolt trusts its file, so a damaged page makes it
// panic or read outside its mapping.
func recoverMalformed(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("its database is malformed: %v", cause)
	}
}

func (db *database) readMembers(members *bbolt.Bucket) error {
	return members.ForEach(func(_, text []byte) error {
		var m membership.Member
		err := json.Unmarshal(text, &m)
		db.members = append(db.members, memberFrom(&m))
		return err
	})
}
