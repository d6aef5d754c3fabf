package replica

// etcd keeps no checksum of its database, and would serve a bad record, or copy it to others. This file
// checks one copy against itself, and sums it up so that proof.go can check it against the others.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"iter"
	"runtime"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// The records are read in so many parts, so many at a time for each core, which keeps little in memory.
const (
	recordParts  = 1024
	partsPerCore = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A database is a view, with what etcd keeps there beside the records.
type database struct {
	view
	records []tree // one, unless etcd has yet to run here
	applied uint64 // how much of the log it has absorbed
	term    uint64 // of the last entry of that
	members []member
	// Up to the revision compacted, no key has two records. After compacting, none is missing.
	compacted, compacting int64
	past                  *ownSum // which it must still add up to, if any
}

func openDatabase(v view) (db database, err error) {
	db.view = v
	buckets, err := v.buckets()
	for name, t := range buckets {
		switch {
		case !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return b.String() == name }):
			err = cmp.Or(err, fmt.Errorf("its database has an unknown bucket, %q", name))
		case name == schema.Key.String():
			db.records = []tree{t}
		default:
			err = cmp.Or(err, v.walk([]tree{t}, func(e element) error { return db.takeSetting(name, e) }))
		}
	}
	return db, err
}

// isLone reports whether the cluster has one member.
func (db database) isLone() bool { return len(db.members) == 1 }

func (db database) hasVoterOtherThan(id uint64) bool {
	return slices.ContainsFunc(db.members, func(m member) bool { return m.ID != id && !m.Learner })
}

func (db *database) takeSetting(bucket string, e element) error {
	malformed := fmt.Errorf("its database has a malformed setting, %q", e.key)
	if bucket == schema.Members.String() {
		var m membership.Member
		if json.Unmarshal(e.value, &m) != nil || m.ID.String() != string(e.key) || len(m.PeerURLs) != 1 {
			return malformed
		}
		db.members = slices.Insert(db.members, 0, memberFrom(&m))
	}
	if bucket != schema.Meta.String() {
		return nil
	}
	var known bool
	switch string(e.key) {
	case string(schema.MetaConsistentIndexKeyName):
		known = len(e.value) == 8
		binary.Decode(e.value, binary.BigEndian, &db.applied)
	case string(schema.FinishedCompactKeyName):
		db.compacted, known = revisionOf(e.value)
	case string(schema.ScheduledCompactKeyName):
		db.compacting, known = revisionOf(e.value)
	case string(schema.MetaTermKeyName):
		known = true
		binary.Decode(e.value, binary.BigEndian, &db.term)
	case string(schema.MetaConfStateName), string(schema.MetaStorageVersionName):
		known = true
	}
	if !known {
		return malformed
	}
	return nil
}

// A record's ID is its revision, an underscore and its place in that revision, and then a t if it deletes its key.
const idSize = 17

func revisionOf(id []byte) (revision int64, sound bool) {
	if len(id) < idSize || id[8] != '_' || len(id) > idSize && string(id[idSize:]) != "t" {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(id)), true
}

// nonNegative reports whether both of an ID's numbers are. etcd panics at one that is not, though its record may be sound.
func nonNegative(id []byte) bool { return int8(id[0]) >= 0 && int8(id[9]) >= 0 }

// viewRecord sets kv, whose bytes are then e's, and reports whether it is well formed. A deletion has
// no version. proto.Unmarshal would copy the bytes, which takes longer than all the rest.
func viewRecord(e element, kv *mvccpb.KeyValue) bool {
	kv.Reset()
	for text := e.value; len(text) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(text)
		if tagSize < 0 {
			return false
		}
		text = text[tagSize:]
		size := -1
		switch {
		case number == 1 && kind == protowire.BytesType:
			kv.Key, size = protowire.ConsumeBytes(text)
		case number == 5 && kind == protowire.BytesType:
			kv.Value, size = protowire.ConsumeBytes(text)
		case number >= 2 && number <= 4 && kind == protowire.VarintType:
			var n uint64
			n, size = protowire.ConsumeVarint(text)
			*[]*int64{&kv.CreateRevision, &kv.ModRevision, &kv.Version}[number-2] = int64(n)
		}
		if size < 0 {
			return false
		}
		text = text[size:]
	}
	revision, sound := revisionOf(e.key)
	if len(e.key) > idSize {
		kv.ModRevision = revision
		return sound && kv.Version == 0
	}
	return sound && kv.ModRevision == revision && kv.Version > 0
}

// opens reports whether a record decrypts, or else is one of those that have no value. It overwrites scratch.
func opens(values cipher.AEAD, kv *mvccpb.KeyValue, scratch *[]byte) bool {
	if kv.Version == 0 || string(kv.Key) == testWriteKey || string(kv.Key) == holdKey {
		return len(kv.Value) == 0
	}
	*scratch = slices.Grow((*scratch)[:0], len(kv.Value))
	_, err := unsealInto(*scratch, values, kv.Value, kv.Key)
	return err == nil
}

func hasSpace(kv *mvccpb.KeyValue, space string) bool { return bytes.HasPrefix(kv.Key, []byte(space)) }

// A link is what is remembered of a record, to see how it joins the others of its key.
type link struct {
	name              [2]uint64 // the key's hash
	revision, version int64
	checksum          uint32
	kept              *mvccpb.KeyValue // all of it, if isHistory holds
}

var nameSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func linkOf(kv *mvccpb.KeyValue) link {
	name := [2]uint64{maphash.Bytes(nameSeeds[0], kv.Key), maphash.Bytes(nameSeeds[1], kv.Key)}
	return link{name: name, revision: kv.ModRevision, version: kv.Version}
}

// successors has, as the records go by from the last to the first, the one after for each key that has several.
type successors map[[2]uint64]link

// pass returns the record that follows l for its key. Its revision is zero if none does.
func (s successors) pass(l link, compacted int64) link {
	next, seen := s[l.name]
	if seen || l.revision > compacted {
		s[l.name] = l
	}
	return next
}

// A digest sums up the records that a compaction leaves and those that follow it, however far it has got.
type digest struct{ Records, Sum int64 }

// add adds a record to the digest, or with a sign of -1 takes it out.
func (d *digest) add(checksum uint32, sign int64) {
	d.Records += sign
	d.Sum += sign * int64(checksum)
}

func checksumOf(record element) uint32 {
	return crc32.Update(crc32.Checksum(record.key, castagnoli), castagnoli, record.value)
}

// A tally is the digest of a copy that was found sound, with its latest compaction and revision.
type tally struct {
	digest
	compaction, revision int64
	present              ownSum
}

// sumTo moves a tally of the same compaction to another revision. It reads only the latest records.
func (db database) sumTo(revision int64, t tally, values cipher.AEAD) (tally, error) {
	kv := new(mvccpb.KeyValue)
	var scratch []byte
	err := db.walk(db.records, func(e element) error {
		switch {
		case !viewRecord(e, kv) || !opens(values, kv, &scratch):
			return badRecord(kv)
		case kv.ModRevision <= min(revision, t.revision):
			return io.EOF
		case kv.ModRevision <= revision:
			t.add(checksumOf(e), 1)
		case kv.ModRevision <= t.revision:
			t.add(checksumOf(e), -1)
		}
		return nil
	})
	if err == io.EOF {
		err = nil
	}
	return t, err
}

func badRecord(kv *mvccpb.KeyValue) error {
	return fmt.Errorf("the record %.80q does not decrypt", kv.Key)
}

// An examination is a pass through all of a database's records.
type examination struct {
	values   cipher.AEAD
	hurry    bool // use every core
	unopened bool // leave the callers' values alone

	earliest int64 // of the revisions so far
	tally    tally
	history  history
	damage   error // the first that was found

	again   digest // of the records in the database's past sum
	changed error  // if that is not as it was
	present ownSum
}

// verdict returns what is wrong with the database, if anything.
func (x *examination) verdict() error { return cmp.Or(x.damage, x.changed) }

// run fails only if ctx ends.
func (x *examination) run(ctx context.Context, db database) error {
	x.history = newHistory()
	cores := 1
	if x.hurry {
		cores = runtime.GOMAXPROCS(0)
	}
	later := successors{}
	for part := range x.readParts(db, cores) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		x.found(part.damage)
		for _, l := range part.links {
			next := later.pass(l, db.compacted)
			x.take(l, next, db.compacting)
			if db.past.counts(l, next) {
				x.again.add(l.checksum, 1)
			}
		}
	}
	for _, first := range later {
		x.checkChain(link{}, first, db.compacting)
	}
	if x.earliest > max(db.compacting, 1)+1 { // the first write makes revision 2
		x.found(errors.New("its database lacks its earliest records"))
	}
	if db.compacted > db.compacting || db.compacting > x.history.Revision {
		x.found(errors.New("its database is compacted beyond its last record"))
	}
	x.changed = db.past.compare(db, x.history.Revision, x.again)
	x.present = ownSum{x.present.Digest, x.history.Revision, x.history.Revision, db.applied}
	x.tally.present = x.present
	x.tally.compaction = db.compacting
	x.tally.revision = x.history.Revision
	return nil
}

func (x *examination) found(damage error) { x.damage = cmp.Or(x.damage, damage) }

func (x *examination) take(l, next link, compacting int64) {
	if l.revision < x.earliest-1 && x.earliest-1 > compacting {
		x.found(fmt.Errorf("revision %d is missing from its database", x.earliest-1))
	}
	x.earliest = l.revision
	x.history.Revision = max(x.history.Revision, l.revision)
	x.checkChain(l, next, compacting)
	if survives(l, next, compacting) {
		x.tally.add(l.checksum, 1)
	}
	if l.version > 0 && next.revision == 0 {
		x.present.Digest.add(l.checksum, 1)
	}
	if l.kept != nil && l.version > 0 && next.revision == 0 {
		x.found(x.history.add(x.values, l.kept))
	}
}

// survives reports whether a compaction leaves a record.
func survives(l, next link, compaction int64) bool {
	replaced := next.revision != 0 && next.revision <= compaction
	return l.revision > compaction || l.version > 0 && !replaced
}

// checkChain checks that a key's versions count up from one, and that only a key that is there is deleted.
func (x *examination) checkChain(l, next link, compacting int64) {
	if next.revision > compacting && !follows(l.version, next.version) {
		x.found(fmt.Errorf("a record of revision %d does not follow from the one before", next.revision))
	}
}

func follows(version, next int64) bool { return next == version+1 || next == 0 && version > 0 }

// A part is the links of some trees' sound records, from the last to the first, and the first damage among them.
type part struct {
	links  []link
	damage error
}

// readParts yields the database's parts, from the last to the first. So many cores read ahead meanwhile.
func (x *examination) readParts(db database, cores int) iter.Seq[part] {
	return func(yield func(part) bool) {
		all := db.split(db.records, recordParts)
		trees := slices.Collect(slices.Chunk(all, 1+len(all)/recordParts))
		slices.Reverse(trees)
		var readers sync.WaitGroup
		defer readers.Wait()
		read := make([]chan part, cores)
		free := make([]chan []link, cores)
		for core := range cores {
			read[core] = make(chan part, partsPerCore)
			free[core] = make(chan []link, partsPerCore)
			defer close(free[core])
			for range partsPerCore {
				free[core] <- nil
			}
			readers.Go(func() {
				r := partReader{examination: x, pages: make([][]byte, maxDepth+2)}
				for i := core; i < len(trees); i += cores {
					links, wanted := <-free[core]
					if !wanted {
						return
					}
					read[core] <- r.read(db, trees[i], links[:0])
				}
			})
		}
		for i := range trees {
			p := <-read[i%cores]
			if !yield(p) {
				return
			}
			free[i%cores] <- p.links
		}
	}
}

// A partReader is one core's buffers.
type partReader struct {
	*examination
	pages   [][]byte
	scratch []byte
}

func (r *partReader) read(db database, trees []tree, links []link) part {
	var damage error
	note := func(err error) error {
		damage = cmp.Or(damage, err)
		return nil
	}
	kv := new(mvccpb.KeyValue)
	db.walkIn(r.pages, trees, func(e element) error {
		sound := viewRecord(e, kv)
		if !sound || !r.unopened && !opens(r.values, kv, &r.scratch) {
			return note(badRecord(kv))
		}
		if !nonNegative(e.key) {
			return note(fmt.Errorf("the record %.80q has a damaged ID", kv.Key))
		}
		l := linkOf(kv)
		l.checksum = checksumOf(e)
		if isHistory(kv) {
			l.kept = &mvccpb.KeyValue{Key: bytes.Clone(kv.Key), Value: bytes.Clone(kv.Value), ModRevision: kv.ModRevision}
		}
		links = append(links, l)
		return nil
	}, note)
	return part{links, damage}
}

// eachLatest visits the record of each key that is there, in a database that was found sound.
func (db database) eachLatest(visit func(*mvccpb.KeyValue) error) error {
	later := successors{}
	kv := new(mvccpb.KeyValue)
	return db.walk(db.records, func(e element) error {
		viewRecord(e, kv)
		next := later.pass(linkOf(kv), db.compacted)
		if next.revision != 0 || kv.Version == 0 {
			return nil
		}
		return visit(kv)
	})
}
