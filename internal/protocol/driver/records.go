package driver

import (
	"errors"
	"fmt"
	"maps"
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
	// storedBeside is what the intake's store counts for a record, beside its value and twice its key.
	storedBeside = 140
	// maxPass is what that store takes at once, less a MiB for what has arrived.
	maxPass = 7 << 20
)

// records are changes to the application's records. A nil value is a deletion.
type records map[string][]byte

func (r records) changes() (changes []session.Change) {
	if len(r) == 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(r)) {
		changes = append(changes, session.Change{Key: key, Value: r[key]})
	}
	return changes
}

// Get returns a record, or nil.
func (tx *Tx) Get(key string) []byte {
	first := !tx.read
	tx.read = true
	// The newest value wins: this step's, an earlier step's that is not yet on disk, or else the disk's.
	for _, newer := range []records{tx.records, tx.s.unsaved, tx.s.saving} {
		if value, ok := newer[key]; ok {
			return value
		}
	}
	if last := tx.s.lastRead; last.value != nil && last.key == key {
		return last.value
	}
	value, err := tx.s.end.Record(key)
	tx.fail(err)
	if first && err == nil && value != nil {
		tx.s.lastRead.set(key, value)
	}
	return value
}

// ForgetReads has the next Get ask the End, whose records have changed under the session.
func (tx *Tx) ForgetReads() { tx.s.lastRead = copyOfRecord{} }

// A copyOfRecord is one small record as it is saved. An application begins nearly every step by
// reading one such, to learn where it stands, and at the intake a read waits whenever the store is flushing.
type copyOfRecord struct {
	key   string
	value []byte // nil if there is no copy
}

func (c *copyOfRecord) set(key string, value []byte) {
	if len(value) <= maxCopied {
		*c = copyOfRecord{key, value}
	}
}

// follow keeps the copy true once some records have been saved.
func (c *copyOfRecord) follow(saved records) {
	value, changed := saved[c.key]
	if changed {
		c.value = nil
		c.set(c.key, value)
	}
}

// Keys returns the keys of the records that start with prefix and sort later than after, in order.
// It returns at most limit of them, and reads no further.
func (tx *Tx) Keys(prefix, after string, limit int) []string {
	// Merge the disk's keys with the changes that have not reached it, oldest changes first.
	changed := map[string]bool{} // whether each is present
	for _, newer := range []records{tx.s.saving, tx.s.unsaved, tx.records} {
		for key, value := range newer {
			changed[key] = value != nil
		}
	}
	var keys []string
	for key, err := range tx.s.end.Keys(prefix, after) {
		tx.fail(err)
		if err != nil || len(keys) == limit {
			break
		}
		if _, ok := changed[key]; !ok {
			keys = append(keys, key)
		}
	}
	for key, present := range changed {
		if present && key > after && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys[:min(len(keys), limit)]
}

// Set keeps value as a record, or deletes the record if value is nil.
func (tx *Tx) Set(key string, value []byte) {
	switch {
	case len(key) > maxKey || key == "" && value != nil:
		tx.fail(fmt.Errorf("a record's key has %d bytes: give it 1 to %d", len(key), maxKey))
	case len(value) > limits.MaxRecord:
		tx.fail(fmt.Errorf("record %q has %d bytes: split it into parts of %d", key, len(value), limits.MaxRecord))
	}
	if tx.s.streams.Side() == stream.Intake {
		tx.beside += len(key) + storedBeside
	}
	tx.grow(len(key) + len(value))
	if tx.records == nil {
		tx.records = records{}
	}
	tx.records[key] = value
}

// grow counts bytes that the step has to save.
func (tx *Tx) grow(size int) {
	tx.size += size
	if tx.size > limits.MaxStep {
		tx.fail(fmt.Errorf("one step writes and puts more than %d bytes: split it", limits.MaxStep))
	} else if tx.left() < 0 {
		tx.fail(errors.New("one step puts and deletes more records than the spool can save at once: split it"))
	}
}

// left returns how many more bytes the step may save.
func (tx *Tx) left() int {
	ofPass := maxPass - min(tx.s.unsavedSize, maxUnsaved) - tx.beside
	return min(limits.MaxStep, ofPass) - tx.size
}

func (tx *Tx) fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}
