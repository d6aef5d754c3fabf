package folder

// The index is one bbolt file. A conversation has a slot, which is a number, and each value is encrypted with its
// table and key as associated data.
//
//	table     key             value
//	rows      slot            the Row, as JSON
//	states    slot            the caller's
//	pages     slot ‖ page     the caller's
//	roots     slot ‖ page     the page's texts, flattened for words
//	phrases   slot ‖ page     the same, flattened for phrases
//	remnants  HMAC of a name  the caller's, and outlasts a deletion
//	notes     a name          when the oldest deletion was that the file may still have, and the rules of its words

import (
	"bytes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/durable"
)

type table string

const (
	rowTable     table = "rows"
	stateTable   table = "states"
	pageTable    table = "pages"
	rootTable    table = "roots"
	phraseTable  table = "phrases"
	remnantTable table = "remnants"
	noteTable    table = "notes"
)

var (
	pagedTables = []table{pageTable, rootTable, phraseTable}
	allTables   = append([]table{rowTable, stateTable, remnantTable, noteTable}, pagedTables...)

	deletionKey = []byte("deletion")
)

// ErrDamaged means that the index, or a record of it, cannot be read.
var ErrDamaged = errors.New(`the index on this computer is damaged: stop the program, delete the files "index" and "lock" in its folder, and start it again`)

// An Index has the conversations that the program has opened. Its methods may be called at once.
type Index struct {
	*rows
	path    string
	cipher  cipher.AEAD
	nameKey [32]byte

	writing sync.Mutex // held for a batch, or a scrub
	failure error

	file sync.RWMutex // held for writing only to wait for all readers
	db   *bbolt.DB
}

// OpenIndex opens the folder's index or makes it, and reads all its rows.
func (f *Folder) OpenIndex(key [32]byte) (*Index, error) {
	x := &Index{rows: newRows(), path: filepath.Join(f.dir, indexFile), cipher: newCipher(keyed(key, "values")), nameKey: keyed(key, "names")}
	durable.Remove(x.path + ".new") // an earlier release scrubbed by copying, and a crash may have left the copy
	var err error
	x.db, err = openBolt(x.path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", x.path, err)
	}
	err = x.update(func(tx *bbolt.Tx) error {
		for _, t := range allTables {
			if _, err := tx.CreateBucketIfNotExists([]byte(t)); err != nil {
				return err
			}
		}
		return x.readRows(tx)
	})
	if err == nil {
		err = x.migrateWords()
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

// Close closes the file.
func (x *Index) Close() error {
	x.file.Lock()
	defer x.file.Unlock()
	return x.db.Close()
}

func keyed(key [32]byte, text string) [32]byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(text))
	return [32]byte(mac.Sum(nil))
}

func slotKey(slot uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, 0, 8), slot) }

func pageKey(slot uint32, page int) []byte {
	return binary.BigEndian.AppendUint32(slotKey(slot), uint32(page))
}

// A record is as it is on the disk.
type record struct {
	table      table
	key, value []byte
}

func (x *Index) encrypt(t table, key, text []byte) record {
	return record{t, key, x.cipher.Seal(nil, nil, text, append([]byte(t), key...))}
}

// decrypt appends a record's text to a buffer.
func (x *Index) decrypt(buffer []byte, r record) ([]byte, error) {
	text, err := x.cipher.Open(buffer, nil, r.value, append([]byte(r.table), r.key...))
	if err != nil {
		return nil, ErrDamaged
	}
	return text, nil
}

// onAllCores calls fn with each number below n.
func onAllCores(n int, fn func(i int) error) error {
	var g errgroup.Group
	cores := min(runtime.GOMAXPROCS(0), n)
	for core := range cores {
		g.Go(func() (err error) {
			for i := core; i < n && err == nil; i += cores {
				err = guarded(func() error { return fn(i) })
			}
			return err
		})
	}
	return g.Wait()
}

func (x *Index) readRows(tx *bbolt.Tx) error {
	var records []record
	tx.Bucket([]byte(rowTable)).ForEach(func(key, value []byte) error {
		records = append(records, record{rowTable, key, value})
		return nil
	})
	return onAllCores(len(records), func(i int) error {
		text, err := x.decrypt(nil, records[i])
		if err != nil {
			return err
		}
		r := &Row{slot: binary.BigEndian.Uint32(records[i].key)}
		err = json.Unmarshal(text, r)
		x.mu.Lock()
		defer x.mu.Unlock()
		x.add(r)
		return err
	})
}

func (x *Index) view(fn func(*bbolt.Tx) error) error {
	x.file.RLock()
	defer x.file.RUnlock()
	return guarded(func() error { return x.db.View(fn) })
}

func (x *Index) update(fn func(*bbolt.Tx) error) error {
	x.file.RLock()
	defer x.file.RUnlock()
	return guarded(func() error { return x.db.Update(fn) })
}

// get returns nil if there is no such record.
func (x *Index) get(tx *bbolt.Tx, t table, key []byte) ([]byte, error) {
	value := tx.Bucket([]byte(t)).Get(key)
	if value == nil {
		return nil, nil
	}
	return x.decrypt(nil, record{t, key, value})
}

func (x *Index) getOne(t table, key []byte) (text []byte, err error) {
	err = x.view(func(tx *bbolt.Tx) error {
		text, err = x.get(tx, t, key)
		return err
	})
	return text, err
}

// Read returns the state and the pages that were last written for a row.
func (x *Index) Read(r *Row) (state []byte, pages [][]byte, err error) {
	err = x.view(func(tx *bbolt.Tx) error {
		state, err = x.get(tx, stateTable, slotKey(r.slot))
		for err == nil {
			var page []byte
			page, err = x.get(tx, pageTable, pageKey(r.slot, len(pages)))
			if page == nil {
				break
			}
			pages = append(pages, page)
		}
		return err
	})
	return state, pages, err
}

// Remnant returns what was written under a name, or nil. The index has only a keyed hash of the name.
func (x *Index) Remnant(name string) ([]byte, error) {
	key := keyed(x.nameKey, name)
	return x.getOne(remnantTable, key[:])
}

// Blind returns a keyed hash of a fingerprint, which recognises it and does not give it.
func (x *Index) Blind(fingerprint [16]byte) [16]byte {
	sum := keyed(x.nameKey, "blind "+string(fingerprint[:]))
	return [16]byte(sum[:])
}

// A Batch reaches the disk whole, or not at all.
type Batch struct {
	Deleted  []*Row
	Updates  []Update
	Remnants map[string][]byte
}

// An Update replaces a conversation's row and state, and its pages from one on.
type Update struct {
	Row   *Row // from [Index.List]
	State []byte
	From  int
	Pages []Page
	// Erases says that it replaces something which must not stay in the file.
	Erases bool
}

// A Page is some entries, which must not be empty, and the texts by which they are found.
type Page struct {
	Entries []byte
	Texts   []string
}

func (x *Index) recordsOf(u Update) ([]record, error) {
	row, err := json.Marshal(u.Row)
	records := []record{x.encrypt(rowTable, slotKey(u.Row.slot), row), x.encrypt(stateTable, slotKey(u.Row.slot), u.State)}
	for i, p := range u.Pages {
		key := pageKey(u.Row.slot, u.From+i)
		records = append(records, x.encrypt(pageTable, key, p.Entries),
			x.encrypt(rootTable, key, flatten(p.Texts, false)), x.encrypt(phraseTable, key, flatten(p.Texts, true)))
	}
	return records, err
}

// Write returns once a batch outlasts a power cut. Each builds on the one before, so after a failure all fail.
func (x *Index) Write(b Batch) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	if x.failure == nil && len(b.Updates)+len(b.Deleted)+len(b.Remnants) > 0 {
		x.failure = x.write(b)
	}
	return x.failure
}

func (x *Index) write(b Batch) error {
	each := make([][]record, len(b.Updates))
	err := onAllCores(len(each), func(i int) (err error) {
		each[i], err = x.recordsOf(b.Updates[i])
		return err
	})
	if err != nil {
		return err
	}
	records := slices.Concat(each...)
	for name, remnant := range b.Remnants {
		key := keyed(x.nameKey, name)
		records = append(records, x.encrypt(remnantTable, key[:], remnant))
	}
	// bbolt splits no page before it commits, so in any other order each insertion would move all before it.
	slices.SortStableFunc(records, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	return x.update(func(tx *bbolt.Tx) (err error) {
		for _, u := range b.Updates {
			err = errors.Join(err, cut(tx, u.Row.slot, u.From+len(u.Pages)))
		}
		for _, r := range records {
			err = errors.Join(err, put(tx, r))
		}
		if len(b.Deleted) > 0 || slices.ContainsFunc(b.Updates, func(u Update) bool { return u.Erases }) {
			err = errors.Join(err, x.noteDeletion(tx))
		}
		return errors.Join(err, x.delete(tx, b.Deleted))
	})
}

func put(tx *bbolt.Tx, r record) error {
	bucket := tx.Bucket([]byte(r.table))
	bucket.FillPercent = 0.9 // slots are given in order
	return bucket.Put(r.key, r.value)
}

// cut deletes a slot's pages from one on.
func cut(tx *bbolt.Tx, slot uint32, from int) (err error) {
	for page := from; tx.Bucket([]byte(pageTable)).Get(pageKey(slot, page)) != nil; page++ {
		for _, t := range pagedTables {
			err = errors.Join(err, tx.Bucket([]byte(t)).Delete(pageKey(slot, page)))
		}
	}
	return err
}

func (x *Index) delete(tx *bbolt.Tx, rows []*Row) (err error) {
	for _, r := range rows {
		key := slotKey(r.slot)
		err = errors.Join(err, cut(tx, r.slot, 0), tx.Bucket([]byte(rowTable)).Delete(key), tx.Bucket([]byte(stateTable)).Delete(key))
	}
	return err
}

func (x *Index) noteDeletion(tx *bbolt.Tx) error {
	if tx.Bucket([]byte(noteTable)).Get(deletionKey) != nil {
		return nil
	}
	now := binary.BigEndian.AppendUint64(nil, uint64(time.Now().Unix()))
	return put(tx, x.encrypt(noteTable, deletionKey, now))
}
