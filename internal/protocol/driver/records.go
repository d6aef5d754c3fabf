package driver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

const (
	// maxKey leaves room for a name and a hash.
	maxKey = 256
	// maxCopied keeps the copy of a record small beside the rest of a session's memory.
	maxCopied = 1 << 10
	// maxRecent does the same for the records of a session that is talking.
	maxRecent = 8 << 10
	// storedBeside is what the intake's store counts for a record, beside its value and twice its key.
	storedBeside = 140
	// maxPass is what that store takes at once, less a MiB for what has arrived.
	maxPass = 7 << 20
)

// OwnTable begins the keys of the records that stay a session's own while it has a box.
const OwnTable = "own/"

// A Box names a set of records that outlives any one session. The zero Box is the session's own.
type Box session.ID

// A Place is where a record is kept. A key alone does not say that, since a session can gain or lose a box between two steps.
type Place struct {
	Box Box
	Key string
}

// A Record is a change to one of the application's records. A nil Value is a deletion.
type Record struct {
	Place
	Value []byte
}

// records are such changes.
type records map[Place][]byte

func (r records) changes() (changes []Record) {
	for place, value := range r {
		changes = append(changes, Record{place, value})
	}
	slices.SortFunc(changes, func(a, b Record) int {
		return cmp.Or(bytes.Compare(a.Box[:], b.Box[:]), strings.Compare(a.Key, b.Key))
	})
	return changes
}

// Box returns the box whose records the step has.
func (tx *Tx) Box() Box { return tx.box }

// SetBox gives the step a box, which also takes what the step has put so far. Later steps have what [End.Box] returns.
func (tx *Tx) SetBox(box Box) { tx.box = box }

// place is the one rule for whose record a key names.
func (tx *Tx) place(key string) Place {
	if strings.HasPrefix(key, OwnTable) {
		return Place{Key: key}
	}
	return Place{tx.box, key}
}

// Get returns a record, or nil.
func (tx *Tx) Get(key string) []byte {
	first := !tx.read
	tx.read = true
	// The newest value wins: this step's, an earlier step's that is not yet on disk, or else the disk's.
	if value, ok := tx.records[key]; ok {
		return value
	}
	place := tx.place(key)
	for _, newer := range []records{tx.s.unsaved, tx.s.saving, tx.s.recent} {
		if value, ok := newer[place]; ok {
			return value
		}
	}
	if last := tx.s.lastRead; last.value != nil && last.place == place {
		return last.value
	}
	value, err := tx.s.end.Record(place)
	tx.Fail(err)
	// A box that only this step has is not the session's yet. If the step fails, others will change it.
	if first && err == nil && value != nil && tx.box == tx.s.end.Box() {
		tx.s.lastRead.set(place, value)
	}
	return value
}

// A copyOfRecord is one small record as it is saved. An application begins nearly every step by
// reading one such, to learn where it stands, and at the intake a read waits whenever the store is flushing.
type copyOfRecord struct {
	place Place
	value []byte // nil if there is no copy
}

func (c *copyOfRecord) set(place Place, value []byte) {
	if len(value) <= maxCopied {
		*c = copyOfRecord{place, value}
	}
}

// follow keeps the copy true once some records have been saved.
func (c *copyOfRecord) follow(saved records) {
	value, changed := saved[c.place]
	if changed {
		c.value = nil
		c.set(c.place, value)
	}
}

// keepRecent keeps the last records that were saved, for as long as the other end has yet to acknowledge something.
// Messages come in bursts, and each step of a burst reads what the one before has written.
func (s *Session) keepRecent(saved records) {
	size := 0
	for place, value := range saved {
		size += len(place.Key) + len(value)
	}
	if size > maxRecent || s.streams.Idle() {
		s.recent = nil
	} else if len(saved) > 0 {
		s.recent = saved
	}
}

// Keys returns the keys of the records that start with prefix and sort later than after, in order.
// It returns at most limit of them, and reads no further.
func (tx *Tx) Keys(prefix, after string, limit int) []string {
	box := tx.place(prefix).Box
	keys := tx.keysIn(box, prefix, after, limit)
	if box != (Box{}) && strings.HasPrefix(OwnTable, prefix) {
		keys = append(keys, tx.keysIn(Box{}, OwnTable, after, limit)...)
	}
	slices.Sort(keys)
	return keys[:min(len(keys), limit)]
}

// BoxIsEmpty reports that the step's box is known to have no records.
func (tx *Tx) BoxIsEmpty() bool { return len(tx.keysIn(tx.box, "", "", 1)) == 0 && tx.err == nil }

// keysIn is Keys for one box, in no order. It may return more than the first limit.
func (tx *Tx) keysIn(box Box, prefix, after string, limit int) []string {
	// Merge the disk's keys with the changes that have not reached it, oldest changes first.
	changed := map[Place]bool{} // whether each is present
	for _, newer := range []records{tx.s.saving, tx.s.unsaved} {
		for place, value := range newer {
			changed[place] = value != nil
		}
	}
	for key, value := range tx.records {
		changed[tx.place(key)] = value != nil
	}
	var keys []string
	for key, err := range tx.s.end.Keys(box, prefix, after) {
		tx.Fail(err)
		if err != nil || len(keys) == limit {
			break
		}
		place := tx.place(key)
		if _, ok := changed[place]; !ok && place.Box == box {
			keys = append(keys, key)
		}
	}
	for place, present := range changed {
		if present && place.Box == box && place.Key > after && strings.HasPrefix(place.Key, prefix) {
			keys = append(keys, place.Key)
		}
	}
	return keys
}

// Set keeps value as a record, or deletes the record if value is nil.
func (tx *Tx) Set(key string, value []byte) {
	switch {
	case len(key) > maxKey || key == "" && value != nil:
		tx.Fail(fmt.Errorf("a record's key has %d bytes: give it 1 to %d", len(key), maxKey))
	case len(value) > limits.MaxRecord:
		tx.Fail(fmt.Errorf("record %q has %d bytes: split it into parts of %d", key, len(value), limits.MaxRecord))
	}
	tx.Count(key, value)
	if tx.records == nil {
		tx.records = map[string][]byte{}
	}
	tx.records[key] = value
}

// Count counts a key and a value that the step has to save, and fails the step if they are too much.
func (tx *Tx) Count(key string, value []byte) {
	if tx.s.streams.Side() == stream.Intake {
		tx.beside += len(key) + storedBeside
	}
	tx.size += len(key) + len(value)
	if tx.size > limits.MaxStep {
		tx.Fail(fmt.Errorf("one step writes and puts more than %d bytes: split it", limits.MaxStep))
	} else if tx.left() < 0 {
		tx.Fail(errors.New("one step puts and deletes more records than the spool can save at once: split it"))
	}
}

// left returns how many more bytes the step may save.
func (tx *Tx) left() int {
	ofPass := maxPass - min(tx.s.unsavedSize, maxUnsaved) - tx.beside
	return min(limits.MaxStep, ofPass) - tx.size
}

// Fail dooms the step, unless err is nil.
func (tx *Tx) Fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}
