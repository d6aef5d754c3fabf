package replica

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// recordsPerBatch is a few milliseconds of work for one core.
const recordsPerBatch = 2048

// A rawRecord is one revision of one key. Its bytes are the database's own, for as long as it is open.
type rawRecord struct{ id, text []byte }

// A recordBatch is some consecutive records, and what was found on opening them.
type recordBatch struct {
	records []rawRecord

	history []historyRecord // those of historySpace that are intact
	damaged bool            // a value does not decrypt
	err     error           // the rest of the batch could not be read
}

type historyRecord struct {
	*mvccpb.KeyValue
	deleted bool
}

// readRecords goes through every revision of every key, oldest first. etcd keeps
// no checksum of its database, and would serve a bad record or copy it to others.
func (db *database) readRecords(values cipher.AEAD, records *bbolt.Bucket) error {
	batches, walkErr := db.openRecords(values, records)
	for _, b := range batches {
		if b.damaged {
			db.damage = errors.New("a saved value does not decrypt")
		}
		for _, r := range b.history {
			if r.deleted {
				db.history.forget(r.Key)
			} else if err := db.history.add(values, r.KeyValue); err != nil {
				return err
			}
		}
		if b.err != nil {
			return b.err
		}
	}
	return walkErr
}

// openRecords opens the records on every core, since a restart waits for it.
func (db *database) openRecords(values cipher.AEAD, records *bbolt.Bucket) (batches []*recordBatch, err error) {
	work := make(chan *recordBatch)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(work)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for b := range work {
				b.err = b.open(values)
				b.records = nil
			}
		})
	}

	next := new(recordBatch)
	submit := func() {
		batches = append(batches, next)
		work <- next
		next = new(recordBatch)
	}
	err = records.ForEach(func(id, text []byte) error {
		revision := mvcc.BytesToRev(id).Main
		if revision < db.history.Revision {
			return errors.New("its records are out of order")
		}
		db.history.Revision = revision
		next.records = append(next.records, rawRecord{id, text})
		if len(next.records) == recordsPerBatch {
			submit()
		}
		return nil
	})
	submit()
	return batches, err
}

func (b *recordBatch) open(values cipher.AEAD) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverMalformed(&err)
	kv := new(mvccpb.KeyValue)
	var scratch []byte
	for _, r := range b.records {
		if err := viewRecord(r.text, kv); err != nil {
			return err
		}
		scratch = slices.Grow(scratch, len(kv.Value))
		deleted := mvcc.IsTombstone(r.id)
		if !deleted && (kv.ModRevision != mvcc.BytesToRev(r.id).Main || !intact(values, kv, scratch)) {
			b.damaged = true
		} else if hasSpace(kv, historySpace) {
			kept := new(mvccpb.KeyValue)
			if err := proto.Unmarshal(r.text, kept); err != nil {
				return err
			}
			b.history = append(b.history, historyRecord{kept, deleted})
		}
	}
	return nil
}

// viewRecord sets kv's key, value and revision, which point into text. proto.Unmarshal would copy
// them, and copies of a whole spool keep the collector busy for longer than all the rest takes.
func viewRecord(text []byte, kv *mvccpb.KeyValue) error {
	const (
		keyField      = 1
		revisionField = 3
		valueField    = 5
	)
	kv.Reset()
	for len(text) > 0 {
		number, kind, size := protowire.ConsumeField(text)
		if size < 0 {
			return protowire.ParseError(size)
		}
		_, _, tagSize := protowire.ConsumeTag(text)
		content := text[tagSize:size]
		text = text[size:]
		switch {
		case number == keyField && kind == protowire.BytesType:
			kv.Key, _ = protowire.ConsumeBytes(content)
		case number == valueField && kind == protowire.BytesType:
			kv.Value, _ = protowire.ConsumeBytes(content)
		case number == revisionField && kind == protowire.VarintType:
			revision, _ := protowire.ConsumeVarint(content)
			kv.ModRevision = int64(revision)
		}
	}
	return nil
}

// intact reports whether a record opens, or else is one of those that are not sealed. It may overwrite scratch.
func intact(values cipher.AEAD, kv *mvccpb.KeyValue, scratch []byte) bool {
	if hasSpace(kv, dataSpace) || hasSpace(kv, historySpace) {
		_, err := unsealInto(scratch, values, kv.Value, kv.Key)
		return err == nil
	}
	return hasSpace(kv, TableSpace) || len(kv.Value) == 0
}

func hasSpace(kv *mvccpb.KeyValue, space string) bool { return bytes.HasPrefix(kv.Key, []byte(space)) }
