package intake

import (
	"context"
	"iter"
	"slices"

	"example.org/wick/api"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/service/store"
)

// An Entry is a key and a value that belong to this node's whole cell, and to no session. Values are
// encrypted at rest, and keys are not.
type Entry struct {
	Key     string
	Value   []byte // nil if there is no such entry
	Version int64  // zero if there is no such entry
}

func shared(e store.Entry) Entry {
	if e.Value == nil {
		e.Revision = 0
	}
	return Entry{Key: e.Key[min(len(sharedSpace), len(e.Key)):], Value: e.Value, Version: e.Revision}
}

// Get returns the latest value of a shared entry.
func (n *Node) Get(ctx context.Context, key string) (Entry, error) {
	e, err := n.store.Get(ctx, sharedSpace+key)
	return shared(e), err
}

// Swap sets the entry e.Key to e.Value, or deletes it if that is nil, provided that its version is
// still e.Version. If not, it returns [ErrConflict]. After any other error, read the entry on this node to
// learn what happened.
//
// The same write deletes the entries that e is to be instead of, provided that each has its version too.
func (n *Node) Swap(ctx context.Context, e Entry, instead ...Entry) error {
	var gone []store.Entry
	for _, old := range instead {
		gone = append(gone, store.Entry{Key: sharedSpace + old.Key, Revision: old.Version})
	}
	return n.store.Swap(ctx, store.Change{Key: sharedSpace + e.Key, Value: e.Value, Delete: e.Value == nil}, e.Version, gone...)
}

// PutEntry sets a shared entry in the same commit as a session's step, so that either both are saved
// or neither. It compares no version, so it is for keys that nothing else changes, such as the lines
// of a log. The entry does not belong to the session, and outlives it.
func PutEntry(tx *api.Tx, key string, value []byte) {
	r := residentOf(tx)
	change := store.Change{Key: sharedSpace + key, Value: slices.Clone(value)}
	(*driver.Tx)(tx).Count(key, value)
	(*driver.Tx)(tx).Attach(func() { r.entries = append(r.entries, change) })
}

// Entries yields the shared entries that start with prefix and sort later than after, in order.
func (n *Node) Entries(ctx context.Context, prefix, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for e, err := range n.pager(ctx).scan(sharedSpace+prefix, sharedSpace+after) {
			if !yield(shared(e), err) {
				return
			}
		}
	}
}
