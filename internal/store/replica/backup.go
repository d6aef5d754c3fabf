package replica

import (
	"bufio"
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/version"
)

// backupFormat's versions are the spool's levels.
var backupFormat = version.Format{Name: "spool backup", Oldest: SpoolFormat.Oldest, Newest: SpoolFormat.Newest}

// A backup is backupFormat's line and then frames, each a 32-bit length and a sealed
// list of puts. Each is bound to the tag of the one before, and the last is
// empty, so none can be dropped, moved or brought in from another backup.
const (
	// maxFrame holds the lineage, a full group, and then one more value of the largest size.
	maxFrame = MaxGroup + MaxCommit + 1<<16
	// backupPage is how many values are in memory at a time.
	backupPage = 32
)

var errBadBackup = errors.New("the backup is cut short, damaged, under another key, or of another cell")

func (s *Replica) serveBackup(ctx context.Context, w io.Writer) error {
	stop := func(string) error { return errCorrupt }
	// A rehearsal, so that a damaged node refuses while another can still be asked.
	if err := s.writeBackup(ctx, io.Discard, stop); err != nil {
		s.cfg.Log.Error("a backup failed", "why", err)
		return err
	}
	err := s.writeBackup(ctx, w, stop)
	if err != nil {
		s.cfg.Log.Warn("a backup failed", "why", err) // the reader will miss the last frame
	}
	return err
}

// writeBackup opens every value that it copies. It leaves out one that does not
// open, unless damaged, which is given the key, returns an error.
func (s *Replica) writeBackup(ctx context.Context, w io.Writer, damaged func(key string) error) error {
	release, err := s.holdHistory(ctx)
	if err != nil {
		return err
	}
	defer release()
	// The revision is fixed first, so that no value is of a later level than the backup says.
	_, revision, err := s.local(rangeRequest("", "", 1))
	if err != nil {
		return err
	}
	l, _, err := s.readLevels()
	if err != nil && !errors.Is(err, errCorrupt) {
		return err
	}
	level := cmp.Or(l.Level, readLevelFile(s.cfg.Dir), SpoolFormat.Newest)
	if _, err := io.WriteString(w, backupFormat.Line(level)); err != nil {
		return err
	}
	frames := frameChain{aead: newAEAD(s.cfg, "backups")}
	ops, err := s.lineage()
	if err != nil {
		return err
	}
	ops = append(ops, s.levelsOp(levels{Level: level}))
	size := 0
	err = s.eachValue(revision, func(kv *mvccpb.KeyValue) error {
		if !intact(s.aead, kv, nil) {
			return damaged(string(kv.Key[len(dataSpace):]))
		}
		op := putOp(kv.Key, kv.Value)
		ops = append(ops, op)
		size += proto.Size(op) + binary.MaxVarintLen32
		if size < MaxGroup {
			return nil
		}
		full := ops
		ops = nil
		size = 0
		return frames.write(w, full)
	})
	if err != nil {
		return err
	}
	if len(ops) > 0 {
		if err := frames.write(w, ops); err != nil {
			return err
		}
	}
	return frames.write(w, nil)
}

// lineage returns the writes that tell a restored cluster which ones it comes from.
func (s *Replica) lineage() ([]*pb.RequestOp, error) {
	h, err := s.history()
	if errors.Is(err, errCorrupt) {
		err = nil // all that is lost is that such a cluster's old disks will wait for an operator
	}
	h.Ancestors[clusterName(s.Era())] = true
	var ops []*pb.RequestOp
	for cluster := range h.Ancestors {
		ops = append(ops, s.historyOp(ancestorSpace+cluster, ""))
	}
	return ops, err
}

// eachValue visits the callers' keys as they are at one revision.
func (s *Replica) eachValue(revision int64, visit func(*mvccpb.KeyValue) error) error {
	req := rangeRequest("", "", backupPage)
	req.Revision = revision
	for {
		kvs, _, err := s.local(req)
		if err != nil || len(kvs) == 0 {
			return err
		}
		for _, kv := range kvs {
			if err := visit(kv); err != nil {
				return err
			}
			req.Key = []byte(string(kv.Key) + "\x00")
		}
	}
}

type frameChain struct {
	aead cipher.AEAD
	tag  []byte // of the frame before
}

func (c *frameChain) write(w io.Writer, ops []*pb.RequestOp) error {
	plain, err := proto.Marshal(&pb.TxnRequest{Success: ops})
	if err != nil {
		return err
	}
	frame := seal(c.aead, plain, c.tag)
	c.tag = frame[len(frame)-c.aead.Overhead():]
	_, err = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	return err
}

func (c *frameChain) read(r io.Reader) ([]*pb.RequestOp, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil || size > maxFrame {
		return nil, errors.Join(errBadBackup, err)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, errors.Join(errBadBackup, err)
	}
	plain, err := unseal(c.aead, frame, c.tag)
	if err != nil {
		return nil, errBadBackup
	}
	c.tag = frame[len(frame)-c.aead.Overhead():]
	var txn pb.TxnRequest
	err = proto.Unmarshal(plain, &txn)
	return txn.Success, err
}

func readBackup(aead cipher.AEAD, r io.Reader, apply func([]*pb.RequestOp) error) error {
	buffered := bufio.NewReader(r)
	line, readErr := buffered.ReadSlice('\n')
	_, err := backupFormat.CheckLine(line)
	if version.Foreign(err) {
		return err
	}
	if err != nil {
		return errors.Join(errBadBackup, readErr)
	}
	for frames := (frameChain{aead: aead}); ; {
		ops, err := frames.read(buffered)
		if err != nil || len(ops) == 0 {
			return err
		}
		if err := apply(ops); err != nil {
			return err
		}
	}
}

// Restore makes this node, whose disk must be empty, the only member of a new
// cluster that holds the backup. Its peers join when started with empty disks,
// and no node serves until they all have.
func Restore(ctx context.Context, cfg Config, backup io.Reader) error {
	if err := checkEmpty(cfg.Dir); err != nil {
		return err
	}
	scratch, err := scratchDir(cfg)
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	node := cfg
	cfg.Dir = scratch
	if err := layFounder(cfg, idFor(nil, rand.Text()), []string{cfg.Address}); err != nil {
		return err
	}
	err = runAlone(ctx, cfg, func(s *Replica) error {
		for _, address := range cfg.Peers {
			if address == cfg.Address {
				continue
			}
			if err := s.write(ctx, s.rollOp(address, awaited)); err != nil {
				return err
			}
		}
		return readBackup(newAEAD(cfg, "backups"), backup, func(ops []*pb.RequestOp) error { return s.write(ctx, ops...) })
	})
	if err != nil {
		return err
	}
	return install(scratch, node)
}

// Salvage writes a backup from the disk of a node that is stopped, and leaves
// that disk as it was. The backup lacks whatever only the other nodes had. It lacks
// a damaged value too, unless damaged, which is given the key, returns an error.
func Salvage(ctx context.Context, cfg Config, w io.Writer, damaged func(key string) error) error {
	disk, err := readDisk(cfg)
	if err != nil {
		return err
	}
	if len(disk.Members) == 0 {
		return fmt.Errorf("%s holds no copy of the spool that can be read (%s): keep it, and try another node", cfg.Dir, cmp.Or(disk.Damage, "it is empty"))
	}
	scratch, err := scratchDir(cfg)
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := os.CopyFS(datadir.ToMemberDir(scratch), os.DirFS(datadir.ToMemberDir(cfg.Dir))); err != nil {
		return err
	}
	cfg.Dir = scratch

	if err := commitAlone(datadir.ToWALDir(scratch), disk); err != nil {
		return err
	}
	return runAlone(ctx, cfg, func(s *Replica) error { return s.writeBackup(ctx, w, damaged) })
}

// runAlone calls use with a node that is its cluster's only member, and has no network.
func runAlone(ctx context.Context, cfg Config, use func(*Replica) error) error {
	cfg.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	s, err := newReplica(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	s.standing.Store(new(report))
	if err := s.startEtcd(true); err != nil {
		return err
	}
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return use(s)
}
