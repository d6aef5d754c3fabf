package intake

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sort"
	"sync/atomic"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/service/store"
)

// A Record is one of the application's records: see [api.Tx].
type Record struct {
	Session api.SessionID
	Key     string
	Value   []byte // nil, in a watch, if the record was deleted
}

// Record returns the latest saved value of one record, or nil if there is none.
func (n *Node) Record(ctx context.Context, id api.SessionID, key string) ([]byte, error) {
	if id.Cell() == n.cfg.Cell {
		e, err := n.store.Get(ctx, recordKey(id, key))
		if e.Value != nil || err != nil {
			return e.Value, err
		}
	}
	return valueOf(n.Records(ctx, id, key), key)
}

// valueOf returns the value of the one among some records that has a key, or nil.
func valueOf(records iter.Seq2[Record, error], key string) ([]byte, error) {
	for r, err := range records {
		if err != nil || r.Key == key {
			return r.Value, err
		}
	}
	return nil, nil
}

// Records yields a session's saved records that start with prefix, table by table and in order.
// It reads a few at a time, so they need not all be of one instant.
func (n *Node) Records(ctx context.Context, id api.SessionID, prefix string) iter.Seq2[Record, error] {
	return n.RecordsAfter(ctx, id, prefix, "")
}

// RecordsAfter is Records, from the first that sorts later than after. That and prefix must be of one table.
func (n *Node) RecordsAfter(ctx context.Context, id api.SessionID, prefix, after string) iter.Seq2[Record, error] {
	return n.instantsOf(ctx, id.Cell()).anywhere(id, prefix, after)
}

// Watch calls fn for every record of a table in every session of this node's cell, and then for each change, until
// ctx ends. A record's table is the part of its key before the first slash. A value may be
// skipped, but none follows a later one, and the latest always comes.
func (n *Node) Watch(ctx context.Context, table string, fn func(Record)) error {
	return follow(ctx, n.store, recordSpace+table+"/", asRecords(fn))
}

// WatchLarge is Watch for a table with too many records to keep their keys in memory, as Watch does. It calls
// whole once fn has had them all. Around a packing, a value may come twice.
// If it falls far behind it returns nil: forget all that it told, and call it again.
func (n *Node) WatchLarge(ctx context.Context, table string, fn func(Record), whole func()) error {
	w := &markedWatch{Spool: n.store, table: table, asked: make(chan struct{}, 1)}
	n.watches.Store(w, nil)
	defer n.watches.Delete(w)
	err := n.watchLarge(ctx, w, fn, whole)
	if errors.Is(err, store.ErrCompacted) {
		return nil
	}
	return err
}

// Scan calls fn as [Node.WatchLarge] does, and returns once that has had every record. [Node.CatchUp] does not wait for it.
func (n *Node) Scan(ctx context.Context, table string, fn func(Record)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	whole := false
	err := n.watchLarge(ctx, &markedWatch{Spool: n.store, table: table}, fn, func() {
		whole = ctx.Err() == nil
		stop()
	})
	if whole {
		return nil
	}
	return err
}

func (n *Node) watchLarge(ctx context.Context, w *markedWatch, fn func(Record), whole func()) error {
	ctx, err := n.AsOfNow(ctx)
	if err != nil {
		return err
	}
	first := func() error { return n.readVaults(ctx, w.table, fn) }
	ahead := lookahead{revisions: map[string]int64{}}
	each := func(e store.Entry) error {
		ahead.reach(e.Revision)
		if e.Key == "" {
			w.mark.Store(e.Revision)
			return nil
		}
		if _, told := ahead.revisions[e.Key]; told {
			return nil
		}
		r, err := parseRecord(e)
		var revision int64
		if e.Value == nil {
			r, revision, err = n.afterDeletion(ctx, e)
		}
		if revision > e.Revision {
			ahead.note(e.Key, revision)
		}
		if err == nil {
			fn(r)
		}
		return err
	}
	return followLarge(ctx, w, recordSpace+w.table+"/", first, each, whole)
}

// A lookahead has the keys whose values a watch has told as of a revision that it has yet to pass.
type lookahead struct {
	revisions map[string]int64
	keys      []string // in the order of their revisions
}

func (l *lookahead) note(key string, revision int64) {
	l.revisions[key] = revision
	l.keys = append(l.keys, key)
}

// reach forgets the keys that were told as of an earlier revision.
func (l *lookahead) reach(revision int64) {
	for len(l.keys) > 0 && l.revisions[l.keys[0]] < revision {
		delete(l.revisions, l.keys[0])
		l.keys = l.keys[1:]
	}
}

// A markedWatch is the history that one WatchLarge follows, with marks in it that say how far that has got.
type markedWatch struct {
	store.Spool
	table string
	asked chan struct{}
	mark  atomic.Int64 // every change up to this revision has been told
}

// Watch begins with a mark, since the store gives none until it has changed.
func (w *markedWatch) Watch(ctx context.Context, prefix string, after int64) iter.Seq2[store.Entry, error] {
	return func(yield func(store.Entry, error) bool) {
		if yield(store.Entry{Revision: after}, nil) {
			w.WatchMarked(ctx, prefix, after, w.asked)(yield)
		}
	}
}

// maxMarkPause is the longest that CatchUp waits before it asks for another mark.
const maxMarkPause = 50 * time.Millisecond

// CatchUp waits until a [Node.WatchLarge] of a table runs on this node, and each that does has told all that the
// cell had saved when CatchUp was called. Only then does it mean anything that a watch has not told of a record.
func (n *Node) CatchUp(ctx context.Context, table string) error {
	_, revision, err := n.store.Range(ctx, seatsKey, "", 1) // any read tells the revision
	for pause := time.Millisecond; err == nil && !n.haveTold(table, revision); pause = min(2*pause, maxMarkPause) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// haveTold reports whether a table's watches have all passed a revision, and asks those for a mark that have not.
func (n *Node) haveTold(table string, revision int64) bool {
	var passed, behind bool
	for key := range n.watches.Range {
		switch w := key.(*markedWatch); {
		case w.table != table:
		case w.mark.Load() >= revision:
			passed = true
		default:
			behind = true
			signal(w.asked)
		}
	}
	return passed && !behind
}

// AsOfNow waits until this node has all that its cell has saved. In the context that it returns, reads of
// that cell's records and entries do not wait again, so they are quick, and may miss what is saved later.
// A busy node's callers wait together, for up to 60 ms more.
func (n *Node) AsOfNow(ctx context.Context) (context.Context, error) { return n.store.AsOfBeat(ctx) }

// Era names the history of this node's cell. It changes at a restore, which voids whatever was worked out from records.
// In a cell with no archive it also changes if every node's folder has been replaced by a copy, which may lack confirmed writes.
func (n *Node) Era() uint64 {
	if len(n.cfg.Archives)+len(n.cfg.ArchiveDirs) > 0 {
		return n.store.Era()
	}
	return n.store.Era() ^ uint64(n.store.PutBack)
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

// maxBacklog is how many changes can wait while a large range is read: a minute's, on a full line.
const maxBacklog = 1 << 17

// followLarge reads a range and then watches it, until an error. The reading may outlast the
// store's history, so the changes are collected meanwhile. So they are while first runs, before the reading.
func followLarge(ctx context.Context, h history, prefix string, first func() error, fn func(store.Entry) error, whole func()) error {
	_, revision, err := h.Range(ctx, prefix, "", 1)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	changes := make(chan store.Entry, maxBacklog)
	go func() {
		defer close(changes)
		for e, err := range h.Watch(ctx, prefix, revision) {
			if err != nil {
				cancel(err)
				return
			}
			select {
			case changes <- e:
			case <-ctx.Done():
			}
		}
	}()
	tell := func(e store.Entry) {
		if err := fn(e); err != nil {
			cancel(err)
		}
	}
	if err := first(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	pages, err := readAll(ctx, h, prefix, tell)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	apply := func(e store.Entry) {
		// A key that was deleted before it could be read may have gone to where first had already looked.
		if e.Value == nil || e.Revision > scannedAt(pages, e.Key) {
			tell(e)
		}
	}
	for range len(changes) {
		apply(<-changes)
	}
	whole()
	for e := range changes {
		apply(e)
	}
	return context.Cause(ctx)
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
