package replica

import (
	"crypto/cipher"
	"errors"
	"runtime"
	"runtime/debug"
	"sync"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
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
	for _, r := range b.records {
		kv := new(mvccpb.KeyValue)
		if err := proto.Unmarshal(r.text, kv); err != nil {
			return err
		}
		deleted := mvcc.IsTombstone(r.id)
		if !deleted && (kv.ModRevision != mvcc.BytesToRev(r.id).Main || !intact(values, kv)) {
			b.damaged = true
		} else if _, ofHistory := suffix(kv, historySpace); ofHistory {
			b.history = append(b.history, historyRecord{kv, deleted})
		}
	}
	return nil
}

// intact reports whether a record opens, or else is one of those that are not sealed.
func intact(values cipher.AEAD, kv *mvccpb.KeyValue) bool {
	_, ofCallers := suffix(kv, dataSpace)
	_, ofHistory := suffix(kv, historySpace)
	if ofCallers || ofHistory {
		_, err := unseal(values, kv.Value, kv.Key)
		return err == nil
	}
	_, ofTable := suffix(kv, TableSpace)
	return ofTable || len(kv.Value) == 0
}
