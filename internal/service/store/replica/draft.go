package replica

import (
	"cmp"
	"io"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.org/wick/internal/service/store/archivelog"
)

// A Draft turns logged changes into a stream for [Restore], which installs nothing until the stream has ended.
// Unlike a backup it may set a key again, or delete it.
type Draft struct {
	b       *backupWriter
	inFrame map[string]bool // etcd may not be given a key twice in one write
	record  []byte
}

// NewDraft returns once w has taken the first line, or failed to.
func NewDraft(cfg Config, w io.Writer) *Draft {
	d := &Draft{b: newBackupWriter(cfg, w), inFrame: map[string]bool{}}
	d.b.beginLevel(SpoolFormat.Newest)
	return d
}

// Add takes a change from the log.
func (d *Draft) Add(c archivelog.Change) (err error) {
	switch string(c.Key) {
	case beatKey:
		d.record, err = unseal(d.b.values, c.Value, c.Key)
		return err
	case levelKey:
		record, err := unseal(d.b.values, c.Value, c.Key)
		level, malformed := parseLevel(record)
		return cmp.Or(err, malformed, checkBackupLevel(level))
	}
	if d.inFrame[string(c.Key)] {
		d.b.flush()
	}
	if d.b.size == 0 {
		clear(d.inFrame)
	}
	d.inFrame[string(c.Key)] = true
	if c.Delete {
		return d.b.push(deleteOp(c.Key, nil))
	}
	return d.b.push(putOp(c.Key, c.Value))
}

// AddBackup takes all that a backup has.
func (d *Draft) AddBackup(backup io.Reader) error {
	return readBackup(d.b.frames.aead, backup, func(ops []*pb.RequestOp) (err error) {
		for _, op := range ops {
			put := op.GetRequestPut()
			err = cmp.Or(err, d.Add(archivelog.Change{Key: put.GetKey(), Value: put.GetValue()}))
		}
		return err
	})
}

// Record returns the beat's record that was among the changes, if any.
func (d *Draft) Record() []byte { return d.record }

// Flush returns once the reader has taken all that was added.
func (d *Draft) Flush() error {
	d.b.flush()
	return d.b.err
}

// End gives the new spool its first record, and the name of the cluster that it comes from, unless that is zero.
func (d *Draft) End(record []byte, from uint64) error {
	d.b.push(sealedOp(d.b.values, beatKey, string(record)))
	if from != 0 {
		d.b.push(sealedOp(d.b.values, ancestorSpace+clusterName(from), ""))
	}
	return d.b.end()
}

// ReadDraft reads a Draft's stream to its end, and tells of each change to the callers' entries, in order.
func ReadDraft(cfg Config, stream io.Reader, put func(Entry), remove func(key string)) error {
	im := newImage(cfg)
	return readBackup(newAEAD(cfg, "backups"), stream, func(ops []*pb.RequestOp) (err error) {
		for _, op := range ops {
			if set := op.GetRequestPut(); set != nil {
				err = cmp.Or(err, im.take(set.Key, set.Value, 0, put))
			} else if key, isData := strings.CutPrefix(string(op.GetRequestDeleteRange().GetKey()), dataSpace); isData {
				remove(key)
			}
		}
		return err
	})
}
