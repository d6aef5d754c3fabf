package replica

// This file is all that the converter needs: a whole spool read from a stopped node or from a backup, and written out
// again at the present level. It knows no level's records.
//
// Each node of a cell converts its own disk, with no word to the others, so no two converted disks are the same. Each is
// therefore given a place in the log that no other has, in the order of the logs that they had. At the next start the
// guard finds the most advanced as it always does, and the others are sent that one's database.

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/service/limits"
)

const (
	// convertedName is a converted disk that is whole, and has yet to take the place of the node's own.
	convertedName = "converted"
	// ranks is more than a cluster has members.
	ranks = limits.MaxMembers + 2
	// termWeight is far more entries than a log ever has uncommitted. So a later term outweighs a longer log, as in raft.
	termWeight = 1 << 24
)

// An Image is a spool without the callers' entries, which its reader was given one by one.
type Image struct {
	Level int
	// Era is zero for a backup, whose restore begins another.
	Era uint64
	// Original is the folder in which [Image.ReplaceDisk] has set the disk aside.
	Original string

	cfg    Config
	values cipher.AEAD
	own    []Entry // the keys that are not the callers', with their spaces

	disk      report
	committed int64                        // the revision that the disk had without the end of its log
	settings  map[string]map[string][]byte // etcd's buckets, but for that of the records
	seen      glance
	lock      io.Closer
}

func newImage(cfg Config) *Image {
	return &Image{cfg: cfg, values: newAEAD(cfg, "values"), settings: map[string]map[string][]byte{}}
}

func (im *Image) take(key, sealed []byte, revision int64, put func(Entry)) error {
	value, err := unseal(im.values, sealed, key)
	name, isData := strings.CutPrefix(string(key), dataSpace)
	switch {
	case err != nil && (len(sealed) == 0 && len(key) == 1 || bytes.HasPrefix(key, []byte(TableSpace))): // a cell can start without these
	case err != nil:
		return fmt.Errorf("the record %.200q does not decrypt", name)
	case isData:
		put(Entry{Key: name, Value: value})
	case string(key) == levelKey:
		im.Level, err = parseLevel(value)
		return err
	case string(key) == conversionKey: // an earlier one's
	default:
		im.own = append(im.own, Entry{string(key), value, revision})
	}
	return nil
}

// ReadBackupImage reads one cell's backup, of this level or an earlier.
func ReadBackupImage(cfg Config, backup io.Reader, put func(Entry)) (*Image, error) {
	im := newImage(cfg)
	err := readBackupIf(checkNotNewer, newAEAD(cfg, "backups"), backup, func(ops []*pb.RequestOp) (err error) {
		for _, op := range ops {
			err = cmp.Or(err, im.take(op.GetRequestPut().GetKey(), op.GetRequestPut().GetValue(), 0, put))
		}
		return err
	})
	return im, cmp.Or(err, SpoolFormat.Check(im.Level))
}

// WriteBackup writes a backup that has the entries, and the lineage of the one that was read.
func (im *Image) WriteBackup(w io.Writer, entries iter.Seq[Entry]) error {
	b := newBackupWriter(im.cfg, w)
	b.spaces = append(b.spaces, counterfoilSpace)
	b.beginLevel(SpoolFormat.Newest)
	for _, e := range im.own {
		b.add([]byte(e.Key), seal(b.values, e.Value, []byte(e.Key)))
	}
	for e := range entries {
		key := []byte(dataSpace + e.Key)
		b.add(key, seal(b.values, e.Value, key))
	}
	return b.end()
}

// ErrConverted means that a node can start on a disk as it is.
var ErrConverted = errors.New("the spool needs no conversion")

// ReadDiskImage reads the sound disk of a stopped node, with all that its log has, and changes nothing there. No node
// starts on that disk until the image is closed. It first finishes a [Image.ReplaceDisk] that was cut short.
func ReadDiskImage(cfg Config, put func(Entry)) (*Image, error) {
	if err := finishReplacing(cfg); err != nil {
		return nil, err
	}
	im := newImage(cfg)
	im.seen = glanceAt(cfg.Dir)
	var err error
	im.disk, err = readDiskIf(cfg, checkNotNewer, true)
	im.Level = cmp.Or(im.disk.history.level, im.disk.Level)
	switch {
	case err != nil:
		return nil, err
	case im.Level == SpoolFormat.Newest:
		return nil, ErrConverted
	case im.disk.Damage != "":
		return nil, damagedImage(cfg, im.disk.Damage)
	case im.disk.ID == 0:
		return nil, ErrNoCluster
	case im.Level == 0: // it has never served
		return nil, ErrConverted
	}
	im.lock, err = fileutil.TryLockFile(slices.Max(named(datadir.ToWALDir(cfg.Dir), "*.wal")), os.O_RDWR, fileutil.PrivateFileMode)
	if err != nil {
		return nil, cmp.Or(refusal(cfg.Dir, err), err)
	}
	if err := im.readRecords(put); err != nil {
		im.Close()
		return nil, cmp.Or(refusal(cfg.Dir, err), damagedImage(cfg, err.Error()))
	}
	return im, nil
}

func damagedImage(cfg Config, damage string) error {
	return fmt.Errorf("the data in %s is damaged (%s), and was left as it is: see \"A damaged spool\" in docs/upgrades.md", cfg.Dir, damage)
}

func (im *Image) readRecords(put func(Entry)) error {
	f := openFiles(im.cfg.Dir, examination{values: im.values, hurry: true, unopened: true})
	defer f.close()
	if err := cmp.Or(f.dbDamage, f.log.damage, f.records.verdict(), im.readSettings(f)); err != nil {
		return err
	}
	s := newSalvage(1)
	if err := s.takeAll(f.db); err != nil {
		return err
	}
	s.replay(f.log, f.db.applied) // the log is sound, and a last write that is torn was never acknowledged
	im.committed = f.records.history.Revision
	im.disk.Revision = max(s.revision, f.records.history.Revision)
	return s.eachLatest(f.db, func(kv *mvccpb.KeyValue) error { return im.take(kv.Key, kv.Value, kv.ModRevision, put) })
}

// readSettings notes what etcd keeps beside the records, and where the log ends, with the members that it has there.
func (im *Image) readSettings(f files) error {
	im.Era = im.disk.Cluster
	im.disk.Members = f.db.members
	if absorbed := (position{f.db.term, f.db.applied}); im.disk.Last.Index < absorbed.Index {
		im.disk.Last = absorbed
	}
	buckets, err := f.db.buckets()
	for _, e := range f.log.entries {
		if e.GetIndex() > f.db.applied && e.GetType() == raftpb.EntryConfChange {
			err = cmp.Or(err, im.disk.changeMembers(e.Data))
		}
	}
	for name, t := range buckets {
		settings := map[string][]byte{}
		im.settings[name] = settings
		if name == recordsBucket {
			continue
		}
		keep := func(e element) error {
			settings[string(e.key)] = bytes.Clone(e.value)
			return nil
		}
		err = cmp.Or(err, f.db.walk([]tree{t}, keep))
	}
	return err
}

// Close lets a node start.
func (im *Image) Close() { im.lock.Close() }

// rank tells apart the members whose logs were equal. One that cannot be elected comes below all who can.
func (im *Image) rank() uint64 {
	members := slices.SortedFunc(slices.Values(im.disk.Members), func(a, b member) int { return cmp.Compare(a.ID, b.ID) })
	learners := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !m.Learner })
	ranked := append(learners, votersOf(members)...)
	return uint64(1 + slices.IndexFunc(ranked, func(m member) bool { return m.ID == im.disk.ID }))
}

// ReplaceDisk gives the node a disk that has the entries, and sets aside the one that was read, as it is.
func (im *Image) ReplaceDisk(entries iter.Seq[Entry]) error {
	cfg := im.cfg
	scratch, err := scratchDir(cfg)
	if err != nil {
		return err
	}
	defer durable.RemoveAll(scratch)
	if err := im.layDisk(scratch, entries); err != nil {
		return fmt.Errorf("writing the converted copy in %s: %w", cfg.Dir, err)
	}
	if im.disk.Copied || im.disk.Idle >= limits.StaleAfter { // so that the guard doubts it just as much
		writeStamp(scratch, time.Now().Add(-im.disk.Idle))
	}
	fresh := datadir.ToMemberDir(scratch)
	if err := cmp.Or(giveToNode(cfg, cfg.Dir, fresh), durable.SyncDir(fresh)); err != nil {
		return err
	}
	if glanceAt(cfg.Dir).differs(im.seen) {
		return fmt.Errorf("%s has changed meanwhile: stop whatever writes there, and run this again", cfg.Dir)
	}
	if err := durable.Rename(fresh, convertedPath(cfg.Dir)); err != nil {
		return err
	}
	im.Original, err = setAside(cfg)
	if err != nil {
		return err
	}
	return finishReplacing(cfg)
}

func convertedPath(dir string) string { return filepath.Join(dir, convertedName) }

// finishReplacing puts a converted disk in place, if the node's own has been set aside for it. If not, that may have moved on since.
func finishReplacing(cfg Config) error {
	empty, err := isEmpty(cfg.Dir)
	if err != nil || !fileutil.Exist(convertedPath(cfg.Dir)) {
		return refusal(cfg.Dir, err)
	}
	if !empty {
		return discardConverted(cfg)
	}
	return durable.Rename(convertedPath(cfg.Dir), datadir.ToMemberDir(cfg.Dir))
}

// discardConverted first gives it another name, so that half of it never passes for a whole one.
func discardConverted(cfg Config) error {
	scratch, err := scratchDir(cfg)
	if err != nil {
		return err
	}
	return cmp.Or(durable.Rename(convertedPath(cfg.Dir), datadir.ToMemberDir(scratch)), durable.RemoveAll(scratch))
}
