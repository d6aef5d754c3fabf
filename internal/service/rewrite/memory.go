package rewrite

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/google/btree"

	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

// A Memory is a [Spool] for one goroutine.
type Memory struct {
	entries  *btree.BTreeG[store.Entry]
	revision int64
}

// NewMemory returns an empty one.
func NewMemory() *Memory {
	const degree = 32 // it matters little
	return &Memory{entries: btree.NewG(degree, func(a, b store.Entry) bool { return a.Key < b.Key })}
}

// Put sets a key, and keeps the value.
func (m *Memory) Put(e store.Entry) {
	m.revision++
	e.Revision = m.revision
	m.entries.ReplaceOrInsert(e)
}

// Get returns a key's entry, which has no value if there is none.
func (m *Memory) Get(key string) store.Entry {
	e, _ := m.entries.Get(store.Entry{Key: key})
	return e
}

// All yields every entry.
func (m *Memory) All() iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) { m.entries.Ascend(yield) }
}

// Page returns at most limit entries that start with prefix and sort later than after.
func (m *Memory) Page(prefix, after string, limit int) (page []store.Entry, err error) {
	m.entries.AscendGreaterOrEqual(store.Entry{Key: max(prefix, after+"\x00")}, func(e store.Entry) bool {
		if !strings.HasPrefix(e.Key, prefix) {
			return false
		}
		page = append(page, e)
		return len(page) < limit
	})
	return page, nil
}

// Commit makes some changes, none of them to a prefix, if the first one's key is at a revision.
func (m *Memory) Commit(revision int64, changes []store.Change) error {
	if m.Get(changes[0].Key).Revision != revision {
		return store.ErrConflict
	}
	for _, c := range changes {
		if c.Delete {
			m.entries.Delete(store.Entry{Key: c.Key})
		} else {
			m.Put(store.Entry{Key: c.Key, Value: c.Value})
		}
	}
	return nil
}

// ReadBackup calls fn for each entry of one cell's backup, as the conversion would leave it. If that has anything
// to do, the whole cell is in memory meanwhile.
func (c Conversion) ReadBackup(cfg store.Config, cell Cell, open func() (io.ReadCloser, error), fn func(store.Entry) error) error {
	level := 0
	read := func(fn func(store.Entry) error) error {
		file, err := open()
		if err != nil {
			return err
		}
		defer file.Close()
		backup := bufio.NewReader(file)
		level = replica.BackupLevel(backup)
		return replica.ReadBackup(cfg, backup, fn)
	}
	halfDone := false
	err := read(func(e store.Entry) error {
		halfDone = halfDone || e.Key == replica.ConvertKey
		return nil
	})
	if err != nil {
		return err
	}
	if !halfDone && level >= c.Level {
		return read(fn)
	}
	m := NewMemory()
	m.Put(store.Entry{Key: replica.ConvertKey, Value: replica.ConvertNote(level)}) // unless the backup has its own
	err = read(func(e store.Entry) error {
		m.Put(e)
		return nil
	})
	if err != nil {
		return err
	}
	cell.Spool = m
	if err := c.Convert(cell); err != nil {
		return fmt.Errorf("converting it: %w", err)
	}
	for e := range m.All() {
		if err := fn(e); err != nil {
			return err
		}
	}
	return nil
}
