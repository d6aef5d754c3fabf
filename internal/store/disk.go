package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// keyCheckFile tells a wrong key from a right one before anything is saved under it.
	keyCheckFile = "key-check"
	// lockPatience is how long a locked file is waited for, before the disk is called in use.
	lockPatience = time.Second
)

var errOtherKey = errors.New("saved under another key")

// Create lays out the disk of one of a new cluster's nodes. Run it once on each,
// with the same key and the same addresses in all. Nothing else makes a cluster,
// so an emptied disk is never mistaken for a fresh start.
func Create(cfg Config) error {
	addresses := append([]string{cfg.Address}, cfg.Peers...)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	if n := len(addresses); n%2 == 0 || n > 5 {
		return fmt.Errorf("a cluster has 1, 3 or 5 nodes, but the address and the peers make %d", n)
	}
	for _, address := range addresses {
		if err := checkAddress(address); err != nil && (address != "" || len(addresses) > 1) {
			return err
		}
	}
	if err := checkEmpty(cfg.Dir); err != nil {
		return err
	}
	return layFounder(cfg, idFor(cfg.derive("cluster"), addresses...), addresses)
}

func checkAddress(address string) error {
	if host, _, err := net.SplitHostPort(address); err != nil || host == "" || addressOf(address) != address {
		return fmt.Errorf("%q is not a node's address: give a host and port, such as \"10.0.0.1:4800\"", address)
	}
	return nil
}

func checkEmpty(dir string) error {
	if wal.Exist(datadir.ToWALDir(dir)) {
		return fmt.Errorf("%s already holds a cluster's data: move it away first if you mean to start again", dir)
	}
	return nil
}

func idFor(salt []byte, parts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %q", salt, parts))
	return binary.BigEndian.Uint64(sum[:]) | 1 // zero means nobody
}

// layFounder writes the log that every founder of a cluster starts with.
func layFounder(cfg Config, cluster uint64, addresses []string) error {
	salt := binary.BigEndian.AppendUint64(nil, cluster)
	var entries []*raftpb.Entry
	for i, address := range addresses {
		id := idFor(salt, address)
		context, err := json.Marshal(etcdMember(id, address, false))
		if err != nil {
			return err
		}
		change, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id, Context: context})
		if err != nil {
			return err
		}
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(1)), Index: new(uint64(i + 1)), Data: change})
	}
	return layDisk(cfg, cluster, idFor(salt, cfg.Address), entries)
}

func etcdMember(id uint64, address string, learner bool) membership.Member {
	return membership.Member{
		ID:             types.ID(id),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL(address).String()}, IsLearner: learner},
	}
}

// layDisk replaces whatever the disk holds with a new member's log. The old data
// goes, and the new comes, each in one step: half of either would be a disk
// that claims more than it has.
func layDisk(cfg Config, cluster, id uint64, entries []*raftpb.Entry) error {
	scratch, err := scratchDir(cfg.Dir)
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &id, ClusterID: &cluster})
	if err != nil {
		return err
	}
	if err := os.Mkdir(datadir.ToMemberDir(scratch), 0o700); err != nil {
		return err
	}
	if err := createLog(datadir.ToWALDir(scratch), metadata, entries); err != nil {
		return err
	}
	check := filepath.Join(datadir.ToMemberDir(scratch), keyCheckFile)
	if err := errors.Join(os.WriteFile(check, cfg.derive(keyCheckFile), 0o600), syncPath(check)); err != nil {
		return err
	}
	return install(scratch, cfg.Dir)
}

// scratchDir returns an empty folder on dir's disk.
func scratchDir(dir string) (string, error) {
	if dir == "" {
		return "", errors.New("the spool has no folder: set one in the node's file")
	}
	scratch := filepath.Join(dir, "scratch")
	return scratch, errors.Join(os.RemoveAll(scratch), os.MkdirAll(scratch, 0o700))
}

// install moves the member's data in scratch into dir, and any there to scratch.
func install(scratch, dir string) error {
	from, to := datadir.ToMemberDir(scratch), datadir.ToMemberDir(dir)
	if err := syncPath(from); err != nil {
		return err
	}
	if err := os.Rename(to, filepath.Join(scratch, "old")); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(syncPath(dir), syncPath(filepath.Dir(dir)))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// readDisk reports how far this node had got, without starting etcd.
func readDisk(cfg Config) (report, error) {
	r := report{Address: cfg.Address}
	if !wal.Exist(datadir.ToWALDir(cfg.Dir)) {
		return r, nil
	}
	err := checkKey(cfg)
	if err == nil {
		err = r.readFrom(cfg.Dir)
	}
	if err != nil {
		return r, advise(cfg, err)
	}
	if len(r.Members) == 1 && r.Members[0].ID == r.ID {
		r.Members[0].Address = r.Address // a lone node is free to move
	}
	return r, nil
}

func checkKey(cfg Config) error {
	check, err := os.ReadFile(filepath.Join(datadir.ToMemberDir(cfg.Dir), keyCheckFile))
	switch {
	case err != nil:
		return err
	case len(check) == 0:
		return errors.New("its files are empty")
	case !bytes.Equal(check, cfg.derive(keyCheckFile)):
		return errOtherKey
	}
	return nil
}

// advise says what to do about data that could not be read. It may be the only
// copy, so it is called damaged only when nothing else explains the error.
func advise(cfg Config, err error) error {
	_, fromSystem := errors.AsType[syscall.Errno](err)
	switch {
	case err == errOtherKey:
		return fmt.Errorf("the data in %s was %w: give this node its cluster's key", cfg.Dir, err)
	case errors.Is(err, bbolterrors.ErrTimeout) || errors.Is(err, fileutil.ErrLocked):
		return fmt.Errorf("%s is in use: stop the node that is running on it", cfg.Dir)
	case fromSystem && !errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("the data in %s cannot be opened (%w): it may be sound, so keep it, and free some room or mend the disk or its permissions", cfg.Dir, err)
	case len(cfg.Peers) == 0:
		return fmt.Errorf("the data in %s is damaged (%w): move it away, and run `wick cluster restore`", cfg.Dir, err)
	}
	return fmt.Errorf("the data in %s is damaged (%w): move it away, and start this node to have it copied from the others", cfg.Dir, err)
}

func (r *report) readFrom(dir string) error {
	applied, err := r.readMembers(datadir.ToBackendFileName(dir))
	if err != nil {
		return err
	}
	log, err := readLog(datadir.ToWALDir(dir))
	if err != nil {
		return err
	}
	if from := log.snapshot.GetIndex(); applied < from {
		// The node may have stopped between receiving a database and putting it in place.
		if applied, err = r.readMembers(filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", from))); err != nil {
			return err
		}
		if applied < from {
			return errors.New("its database is missing, or older than its log")
		}
	}
	r.Cluster, r.ID = log.metadata.GetClusterID(), log.metadata.GetNodeID()
	r.LastTerm, r.LastIndex = log.snapshot.GetTerm(), log.snapshot.GetIndex()
	r.Commit = max(applied, log.state.GetCommit())
	for _, e := range log.entries {
		r.LastTerm, r.LastIndex = e.GetTerm(), e.GetIndex()
		if e.GetType() == raftpb.EntryConfChange && applied < e.GetIndex() && e.GetIndex() <= r.Commit {
			if err := r.changeMembers(e.Data); err != nil {
				return err
			}
		}
	}
	return nil
}

// readMembers reads the members from etcd's database, and returns how much of
// the log that has absorbed.
func (r *report) readMembers(path string) (applied uint64, err error) {
	r.Members = nil
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return 0, nil // etcd has yet to run here, or lost power as it began
	}
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockPatience})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bbolt.Tx) error {
		meta, members := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Members.Name())
		if meta == nil || members == nil {
			return nil
		}
		if index := meta.Get(schema.MetaConsistentIndexKeyName); len(index) == 8 {
			applied = binary.BigEndian.Uint64(index)
		}
		return members.ForEach(func(_, text []byte) error {
			var m membership.Member
			err := json.Unmarshal(text, &m)
			r.Members = append(r.Members, memberFrom(&m))
			return err
		})
	})
	return applied, err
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
