package replica

// Some damage leaves a database that agrees with itself: a pointer that turns to an earlier copy of its page, or
// a deletion whose name turns into another key's. Other nodes see that, if they are up. So each node also keeps the sum
// of its records in a file, and a copy that does not arrive at that sum again is damaged.
//
// A record enters the sum as etcd applied it, and not as the disk gives it back. A node with peers that has lost
// its sum takes the next from a proof that they have agreed with. A lone node has no other witness, and is refused.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/service/peer"
)

// sumFile holds an ownSum and its checksum.
const sumFile = "sum"

// summedWithin is how long a compaction waits for the other nodes' sums. One that has begun its pass finishes it anyway.
const summedWithin = 4 * time.Second

// An ownSum is the digest that a copy had at a revision. It leaves out what a compaction up to Compaction
// would drop, and so can be made again until one has gone further.
type ownSum struct {
	Digest               digest
	Compaction, Revision int64
	Applied              uint64
}

// counts reports whether a record is in the sum.
func (o *ownSum) counts(l, next link) bool {
	return o != nil && l.revision <= o.Revision && survives(l, next, o.Compaction)
}

// covers reports whether a database can be held against the sum.
func (o *ownSum) covers(db database) bool {
	return o != nil && db.compacting <= o.Compaction && db.applied >= o.Applied
}

// compare fails if a database has not the past that was summed up. again is its digest of the same records.
func (o *ownSum) compare(db database, revision int64, again digest) error {
	switch {
	case o == nil:
	case db.applied < o.Applied && revision < o.Revision: // it is from before, and the log has the rest
	case db.applied < o.Applied:
		return errors.New("its database has lost count of what it has absorbed")
	case revision < o.Revision:
		return errLacksLatest
	case db.compacting <= o.Compaction && again != o.Digest:
		return errors.New("its records are not those that it saved")
	}
	return nil
}

var (
	errLacksLatest = errors.New("its database lacks its latest records")
	errNoSum       = errors.New("its file member/sum is missing, spoilt or old, and there is no other node to compare its records with")
)

// checkSum fails if a disk that has served alone has no sum to be held against.
func (f *files) checkSum() error {
	alone := f.db.isLone() && f.db.members[0].ID == f.log.metadata.GetNodeID() // one that is joining first learns of a founder
	if alone && f.records.history.level == SpoolFormat.Newest && (f.db.past == nil || f.db.past.Compaction < f.db.compacting) {
		return errNoSum
	}
	return nil
}

// saveFirstSum fails unless a lone node could start again.
func (s *Replica) saveFirstSum() error {
	s.sumUp(0)
	if len(s.members()) == 1 && readOwnSum(s.cfg.Dir) == nil {
		return fmt.Errorf("cannot save the sum of the spool in %s: check the disk", sumPath(s.cfg.Dir))
	}
	return nil
}

func sumPath(dir string) string { return filepath.Join(datadir.ToMemberDir(dir), sumFile) }

// readOwnSum returns nil unless the file is whole.
func readOwnSum(dir string) *ownSum {
	text, _ := os.ReadFile(sumPath(dir))
	sum := new(ownSum)
	n, err := binary.Decode(text, binary.BigEndian, sum)
	if err != nil || len(text) != n+4 || binary.BigEndian.Uint32(text[n:]) != crc32.Checksum(text[:n], castagnoli) {
		return nil
	}
	return sum
}

// write needs no new block or inode after the first time.
func (o *ownSum) write(dir string) error {
	text, _ := binary.Append(nil, binary.BigEndian, o) // it has a fixed size
	text = binary.BigEndian.AppendUint32(text, crc32.Checksum(text, castagnoli))
	file, err := os.OpenFile(sumPath(dir), os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return durable.Create(sumPath(dir), text, 0o600)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, fileutil.Fdatasync(file), file.Close())
}

// keepSumming runs until the store stops.
func (s *Replica) keepSumming() {
	s.wg.Go(s.keepNotingApplied)
	for s.sleep(s.ctx, stampEvery) == nil {
		s.sumUp(0)
		if s.ownSum.Load() == nil && s.etcd.Lead() != 0 && !s.disputed.Load() {
			s.sumWanted.Do(func() { signal(s.doubted) })
		}
	}
}

// sumUpEverywhere has each voter's sum outlast a compaction that is about to be made.
func (s *Replica) sumUpEverywhere(compaction int64) {
	ctx, cancel := s.within(s.ctx, summedWithin)
	defer cancel()
	var asked sync.WaitGroup
	for _, address := range s.otherVoters() {
		if !s.Gone(address) {
			asked.Go(func() { sumMethod.Ask(ctx, s.peers.Apart(address), compaction) }) // one that misses it makes a proof afterwards
		}
	}
	s.sumUp(compaction)
	asked.Wait()
}

func (s *Replica) sumUpFor(ctx context.Context, compaction int64) (peer.None, error) {
	if err := s.awaitLatest(ctx); err != nil {
		return peer.None{}, err
	}
	s.sumUp(compaction)
	return peer.None{}, nil
}

// sumUp brings the sum up to date, and has it outlast a compaction. If that cannot be done, the last sum stands.
func (s *Replica) sumUp(compaction int64) {
	s.sumMu.Lock()
	defer s.sumMu.Unlock()
	last := s.ownSum.Load()
	if last != nil && last == s.savedSum && last.Applied == s.etcd.AppliedIndex() && last.Compaction >= compaction {
		return
	}
	own, err := s.pin()
	if err != nil {
		return
	}
	defer own.release()
	s.awaitCheckpoint() // or a crash could leave the file behind its sum, and no longer held against it
	own.past = last
	s.applied.forget(own.compacting)
	if last != nil {
		s.applied.forget(last.Revision)
	}
	s.damaged(s.saveSum(s.ctx, own.database, compaction))
}

// adoptSum takes a sum that others have agreed with, unless the node's own has got further.
func (s *Replica) adoptSum(agreed *ownSum) {
	last := s.ownSum.Load()
	if last == nil || last.Revision <= agreed.Revision {
		s.ownSum.CompareAndSwap(last, agreed)
	}
}

// dropConvertedSum forgets a sum that the converter made. It is of this disk alone, and not the past of a database that is sent.
func (s *Replica) dropConvertedSum() error {
	converted := s.standing.Load().Conversion.Index
	if sum := s.ownSum.Load(); sum == nil || converted == 0 || sum.Applied != converted {
		return nil
	}
	s.ownSum.Store(nil)
	return durable.RemoveAll(sumPath(s.cfg.Dir))
}

// sumAtRest sums up the database that etcd has closed.
func (s *Replica) sumAtRest() {
	s.sumMu.Lock() // a call from the leader may not have ended
	defer s.sumMu.Unlock()
	file, err := os.Open(datadir.ToBackendFileName(s.cfg.Dir))
	if err != nil {
		return
	}
	defer file.Close()
	v, err := lastCommit(file, int64(os.Getpagesize()))
	if err != nil {
		return
	}
	db, err := openDatabase(v)
	db.past = s.ownSum.Load()
	if err == nil {
		s.saveSum(context.Background(), db, 0) // the next start meets any damage again
	}
}

// saveSum moves the sum on to a database, and returns any damage that it meets.
func (s *Replica) saveSum(ctx context.Context, db database, compaction int64) (damage error) {
	if !db.isLone() && !db.past.covers(db) {
		s.ownSum.CompareAndSwap(db.past, nil)
		return nil
	}
	var sum ownSum
	if db.past != nil && db.past.Compaction >= db.compacting {
		sum, damage = db.addLatest(*db.past, &s.applied)
		db.past = new(sum)
	}
	if damage == nil && (db.past == nil || db.past.Compaction < max(compaction, db.compacting)) {
		x := examination{values: s.aead}
		if x.run(ctx, db) != nil {
			return nil
		}
		sum = x.present
		damage = x.verdict()
	}
	if damage != nil {
		return damage
	}
	s.ownSum.Store(&sum)
	s.savedSum = &sum
	if err := sum.write(s.cfg.Dir); err != nil {
		s.cfg.Log.Debug("cannot save the sum of the spool", "why", err)
	}
	return nil
}

// addLatest reads only the records that follow a sum. Whether they are sound is for an examination to say.
func (db database) addLatest(past ownSum, applied *appliedDigests) (ownSum, error) {
	sum := ownSum{Digest: past.Digest, Compaction: past.Compaction, Applied: db.applied}
	onDisk := map[int64]digest{}
	err := db.walk(db.records, func(e element) error {
		revision, _ := revisionOf(e.key)
		sum.Revision = max(sum.Revision, revision)
		if revision <= past.Revision {
			return io.EOF
		}
		d := onDisk[revision]
		d.add(checksumOf(e), 1)
		onDisk[revision] = d
		return nil
	})
	for revision, d := range onDisk {
		d = cmp.Or(applied.at(revision), d) // it lacks those of a start, and of a database that was sent
		sum.Digest.Records += d.Records
		sum.Digest.Sum += d.Sum
	}
	switch {
	case err != nil && err != io.EOF:
		return sum, err
	case sum.Revision < past.Revision:
		return sum, errLacksLatest
	}
	return sum, nil
}
