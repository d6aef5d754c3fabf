// Package daybook saves values that change often, without a key of the spool for each change. A key costs every node
// more than its bytes do, and most of a session's states and chunks are replaced within seconds.
//
// A group of commits saves its lazy changes together, as the notes of a page, in the same write as its other changes.
// So they are just as durable. Now and then a shard's owner posts the latest values to their keys, and in that write
// moves the shard's mark past their notes. A page goes once the marks have passed all its notes.
//
// A node's start takes as long as its spool has keys. So in a large one, small values that last are posted to a few sheets
// of their shard's, and get no key at all. Their owner keeps them in memory.
//
// It promises that a shard's keys, with its sheets and then the notes from its mark on laid over them, are what
// the keys alone would have been if no change were lazy. model/daybook.pml checks that.
//
//	daybook.go  one shard's notes, and reading through them
//	group.go    writing and posting them
//	pages.go    how they are stored, inherited and swept away
//	trim.go     what a backup has of them
package daybook

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/google/btree"

	"example.org/wick/internal/service/store/replica"
)

// A note sets a key for now. With a nil value it takes the key's earlier notes back, and the key itself counts again.
type note struct {
	shard int
	// epoch rises with each owner, and with each posting. So one epoch's notes are all in one tenure's pages.
	epoch uint64
	key   string
	value []byte
	packs bool // it may be posted to a sheet
}

// A Book is the values of a shard that their keys do not have, as one owner knows them.
type Book struct {
	shard int

	// These are as of the last group that was formed, and belong to whoever forms them.
	epoch  uint64
	open   bool // the mark has yet to pass some note
	held   map[string]held
	size   int
	sheets int

	mu    sync.RWMutex
	saved *btree.BTreeG[*note] // as of the last group that was saved
}

type held struct {
	*note
	keyless bool // the spool has no such key
}

func newBook(shard int) *Book {
	const degree = 8
	return &Book{shard: shard, held: map[string]held{}, saved: btree.NewG(degree, func(a, b *note) bool { return a.key < b.key })}
}

// Unposted reports whether there is any point in posting the book.
func (b *Book) Unposted() bool { return b.open }

// hold takes a note that has been written.
func (b *Book) hold(n *note, keyless bool) {
	if was, has := b.held[n.key]; has {
		b.size -= sizeOf(n.key, was.value)
		keyless = was.keyless
	}
	if n.value == nil {
		delete(b.held, n.key)
		return
	}
	b.size += sizeOf(n.key, n.value)
	b.held[n.key] = held{n, keyless}
}

func sizeOf(key string, value []byte) int {
	return replica.Size([]replica.Change{{Key: key, Value: value}})
}

// show takes a note that has been saved.
func (b *Book) show(n *note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n.value == nil {
		b.saved.Delete(n)
	} else {
		b.saved.ReplaceOrInsert(n)
	}
}

// Get returns a key's saved note, or nil if the key itself counts. That must be read afterwards, and not before.
func (b *Book) Get(key string) []byte {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if n, has := b.saved.Get(&note{key: key}); has {
		return bytes.Clone(n.value)
	}
	return nil
}

// Recent returns the keys that have a saved note which no sheet could have. So they were set since the last posting.
func (b *Book) Recent() (keys []string) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	b.saved.Ascend(func(n *note) bool {
		if !n.packs {
			keys = append(keys, n.key)
		}
		return true
	})
	return keys
}

// A Pager reads the entries that start with prefix and sort later than after: at most limit, unless that is zero.
type Pager func(prefix, after string, limit int) ([]replica.Entry, error)

// Range is a [Pager] that lays the saved notes over the keys. A note has no revision.
func (b *Book) Range(keys Pager, prefix, after string, limit int) ([]replica.Entry, error) {
	noted := b.noted(prefix, after, limit) // first, since they may be posted meanwhile
	entries, err := keys(prefix, after, limit)
	if len(noted) == 0 || err != nil {
		return entries, err
	}
	entries = append(noted, entries...)
	slices.SortStableFunc(entries, func(a, b replica.Entry) int { return strings.Compare(a.Key, b.Key) })
	entries = slices.CompactFunc(entries, func(a, b replica.Entry) bool { return a.Key == b.Key })
	if limit > 0 {
		entries = entries[:min(limit, len(entries))]
	}
	return entries, nil
}

func (b *Book) noted(prefix, after string, limit int) (entries []replica.Entry) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	b.saved.AscendGreaterOrEqual(&note{key: max(prefix, after+"\x00")}, func(n *note) bool {
		if !strings.HasPrefix(n.key, prefix) {
			return false
		}
		entries = append(entries, replica.Entry{Key: n.key, Value: bytes.Clone(n.value)})
		return len(entries) != limit
	})
	return entries
}
