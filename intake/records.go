package intake

import (
	"context"
	"errors"
	"iter"
	"sort"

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
	if id.Cell() != n.cfg.Cell {
		return n.remoteRecord(ctx, id, key)
	}
	e, err := n.store.Get(ctx, recordKey(id, key))
	return e.Value, err
}

// Records yields a session's saved records that start with prefix, table by table and in order.
// It reads a few at a time, so they need not all be of one instant.
func (n *Node) Records(ctx context.Context, id wick.SessionID, prefix string) iter.Seq2[Record, error] {
	return n.pagerOf(ctx, id.Cell()).records(id, prefix)
}

// Watch calls fn for every record of a table in every session of this node's cell, and then for each change, until
// ctx ends. A record's table is the part of its key before the first slash. A value may be
// skipped, but none follows a later one, and the latest always comes.
func (n *Node) Watch(ctx context.Context, table string, fn func(Record)) error {
	return follow(ctx, n.store, recordSpace+table+"/", asRecords(fn))
}

// WatchLarge is Watch for a table with too many records to keep their keys in memory, as Watch
// does. The price is paid if it falls far behind: fn is then told of every record again, and not of
// those that were deleted meanwhile.
func (n *Node) WatchLarge(ctx context.Context, table string, fn func(Record)) error {
	return followLarge(ctx, n.store, recordSpace+table+"/", asRecords(fn))
}

func asRecords(fn func(Record)) func(store.Entry) {
	return func(e store.Entry) {
		if r, err := parseRecord(e); err == nil {
			fn(r)
		}
	}
}

// pager reads what the cluster has saved, from any node.
func (n *Node) pager(ctx context.Context) pager {
	return func(prefix, after string, limit int) ([]store.Entry, error) {
		entries, _, err := n.store.Range(ctx, prefix, after, limit)
		return entries, err
	}
}

// A history is what follow needs of the store.
type history interface {
	Range(ctx context.Context, prefix, after string, limit int) ([]store.Entry, int64, error)
	Watch(ctx context.Context, prefix string, after int64) iter.Seq2[store.Entry, error]
}

// follow reads a range and then watches it, and starts again if it falls behind the store's history.
func follow(ctx context.Context, h history, prefix string, fn func(store.Entry)) error {
	told := map[string]int64{} // the revision of each key that fn believes to exist
	for {
		present := make(map[string]int64, len(told))
		pages, err := readAll(ctx, h, prefix, func(e store.Entry) {
			present[e.Key] = e.Revision
			if e.Revision != told[e.Key] {
				fn(e)
			}
			delete(told, e.Key)
		})
		if err != nil {
			return err
		}
		for key := range told {
			fn(store.Entry{Key: key})
		}
		told = present

		err = watchAfter(ctx, h, prefix, pages, func(e store.Entry) {
			told[e.Key] = e.Revision
			if e.Value == nil {
				delete(told, e.Key)
			}
			fn(e)
		})
		if !errors.Is(err, store.ErrCompacted) {
			return err
		}
	}
}

// followLarge is follow, with no memory of what it has told.
func followLarge(ctx context.Context, h history, prefix string, fn func(store.Entry)) error {
	for {
		pages, err := readAll(ctx, h, prefix, fn)
		if err == nil {
			err = watchAfter(ctx, h, prefix, pages, fn)
		}
		if !errors.Is(err, store.ErrCompacted) {
			return err
		}
	}
}

// readAll calls fn for each entry of a range, and returns when it read each page.
func readAll(ctx context.Context, h history, prefix string, fn func(store.Entry)) ([]pageRead, error) {
	var pages []pageRead
	read := func(prefix, after string, limit int) ([]store.Entry, error) {
		entries, revision, err := h.Range(ctx, prefix, after, limit)
		pages = append(pages, pageRead{after, revision})
		return entries, err
	}
	for e, err := range pager(read).scan(prefix, "") {
		if err != nil {
			return nil, err
		}
		fn(e)
	}
	return pages, nil
}

// watchAfter calls fn for each change that the pages have not seen. It ends with an error.
func watchAfter(ctx context.Context, h history, prefix string, pages []pageRead, fn func(store.Entry)) error {
	for e, err := range h.Watch(ctx, prefix, pages[0].revision) {
		if err != nil {
			return err
		}
		if e.Revision > scannedAt(pages, e.Key) {
			fn(e)
		}
	}
	return ctx.Err()
}

// A pageRead says at which revision a scan read the keys that sort later than after, as far as its next page.
type pageRead struct {
	after    string
	revision int64
}

// scannedAt returns the revision at which a scan found the key, or found it absent.
func scannedAt(pages []pageRead, key string) int64 {
	next := sort.Search(len(pages), func(i int) bool { return pages[i].after >= key })
	return pages[next-1].revision // the first page is after ""
}
