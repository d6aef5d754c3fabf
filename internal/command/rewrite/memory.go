package rewrite

import (
	"iter"
	"strings"

	"github.com/google/btree"

	"example.org/wick/internal/service/store"
)

// A Memory is a cell's keys, for one goroutine.
type Memory struct{ entries *btree.BTreeG[store.Entry] }

// NewMemory returns an empty one.
func NewMemory() *Memory {
	const degree = 32 // it matters little
	return &Memory{btree.NewG(degree, func(a, b store.Entry) bool { return a.Key < b.Key })}
}

// Put sets a key, and keeps the value.
func (m *Memory) Put(e store.Entry) {
	if e.Value == nil {
		e.Value = []byte{}
	}
	m.entries.ReplaceOrInsert(e)
}

// Delete removes a key.
func (m *Memory) Delete(key string) { m.entries.Delete(store.Entry{Key: key}) }

func (m *Memory) apply(changes ...store.Change) {
	for _, c := range changes {
		if c.Delete {
			m.Delete(c.Key)
		} else {
			m.Put(store.Entry{Key: c.Key, Value: c.Value})
		}
	}
}

// Get returns a key's entry, which has no value if there is none.
func (m *Memory) Get(key string) store.Entry {
	e, _ := m.entries.Get(store.Entry{Key: key})
	return e
}

// All yields every entry. None may be changed meanwhile.
func (m *Memory) All() iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) { m.entries.Ascend(yield) }
}

// Page returns the entries that start with prefix and sort later than after: at most limit, unless that is zero.
func (m *Memory) Page(prefix, after string, limit int) (page []store.Entry) {
	m.entries.AscendGreaterOrEqual(store.Entry{Key: max(prefix, after+"\x00")}, func(e store.Entry) bool {
		if !strings.HasPrefix(e.Key, prefix) {
			return false
		}
		page = append(page, e)
		return len(page) != limit
	})
	return page
}

// Scan yields the entries that start with prefix, in order. Any may be changed meanwhile.
func (m *Memory) Scan(prefix string) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		next := m.Page(prefix, "", 1)
		for len(next) > 0 && yield(next[0]) {
			next = m.Page(prefix, next[0].Key, 1)
		}
	}
}
