package intake

import (
	"context"
	"errors"
	"iter"

	"example.org/wick"
	"example.org/wick/internal/store"
)

// A Record is one of the application's records: see [wick.Tx].
type Record struct {
	Session wick.SessionID
	Key     string
	Value   []byte // nil, in a watch, if the record was deleted
}

// Record returns the latest saved value of one record, or nil if there is none.
func (n *Node) Record(ctx context.Context, id wick.SessionID, key string) ([]byte, error) {
	e, err := n.store.Get(ctx, recordKey(id, key))
	return e.Value, err
}

// Records yields a session's saved records that start with prefix, table by table and in order.
// It reads a few at a time, so they need not all be of one instant.
func (n *Node) Records(ctx context.Context, id wick.SessionID, prefix string) iter.Seq2[Record, error] {
	return n.pager(ctx).records(id, prefix)
}

// Watch calls fn for every record of a table in every session, and then for each change, until
// ctx ends. A record's table is the part of its key before the first slash. A value may be
// skipped, but none follows a later one, and the latest always comes.
func (n *Node) Watch(ctx context.Context, table string, fn func(Record)) error {
	return n.follow(ctx, recordSpace+table+"/", func(e store.Entry) {
		if r, err := parseRecord(e); err == nil {
			fn(r)
		}
	})
}

// pager reads what the cluster has saved, from any node.
func (n *Node) pager(ctx context.Context) pager {
	return func(prefix, after string, limit int) ([]store.Entry, error) {
		entries, _, err := n.store.Range(ctx, prefix, after, limit)
		return entries, err
	}
}

// follow reads a range and then watches it, and starts again if it falls behind the store's history.
func (n *Node) follow(ctx context.Context, prefix string, fn func(store.Entry)) error {
	told := map[string]int64{} // the revision of each key that fn believes to exist
	for {
		_, start, err := n.store.Range(ctx, prefix, "", 1)
		if err != nil {
			return err
		}
		present := make(map[string]int64, len(told))
		for e, err := range n.pager(ctx).scan(prefix, "") {
			if err != nil {
				return err
			}
			if present[e.Key] = e.Revision; e.Revision != told[e.Key] {
				fn(e)
			}
			delete(told, e.Key)
		}
		for key := range told {
			fn(store.Entry{Key: key})
		}
		told = present

		for e, err := range n.store.Watch(ctx, prefix, start) {
			if errors.Is(err, store.ErrCompacted) {
				break
			}
			if err != nil {
				return err
			}
			if e.Revision < told[e.Key] {
				continue // the scan has already seen past this
			}
			if told[e.Key] = e.Revision; e.Value == nil {
				delete(told, e.Key)
			}
			fn(e)
		}
	}
}
