package intake

import (
	"fmt"
	"iter"
	"strings"

	"example.org/wick"
	"example.org/wick/internal/service/store"
)

// The store's key space. The first three, and the vaults, are written only by a session's owner.
const (
	stateSpace  = "s/"    // s/<shard>/<session>/<the state machine's key>
	tombSpace   = "t/"    // t/<session>: how it ended, for as long as it has records
	recordSpace = "r/"    // r/<table>/<session><the rest of the record's key>
	sharedSpace = "e/"    // e/<the entry's key>
	seatsKey    = "seats" // the operator's order, and seats/<shard>: see ledger.go
	registerKey = "cells" // see register.go
)

// idDigits is the length of a session's ID in a key.
const idDigits = 2 * len(wick.SessionID{})

func shardPrefix(shard int) string { return fmt.Sprintf("%s%02d/", stateSpace, shard) }

func statePrefix(id wick.SessionID) string {
	return shardPrefix(store.ShardOf(id[:])) + id.String() + "/"
}

func tombKey(id wick.SessionID) string { return tombSpace + id.String() }

// recordKey puts the table first, so that one range covers a table in all sessions.
func recordKey(id wick.SessionID, key string) string {
	table, _, _ := strings.Cut(key, "/")
	return recordSpace + table + "/" + id.String() + key[len(table):]
}

func parseRecord(e store.Entry) (r Record, err error) {
	table, rest, _ := strings.Cut(strings.TrimPrefix(e.Key, recordSpace), "/")
	id := rest[:min(idDigits, len(rest))]
	r.Key = table + rest[len(id):]
	r.Value = e.Value
	r.Session, err = wick.ParseSessionID(id)
	return r, err
}

// A pager reads at most limit entries that start with prefix and sort later than after.
type pager func(prefix, after string, limit int) ([]store.Entry, error)

// A page starts small and grows while it is light, since a value may be a counter or a chunk of a document.
const (
	firstPage = 8
	maxPage   = 256
	lightPage = 256 << 10 // bytes
)

// scan yields the entries that start with prefix and sort later than after, in order.
func (page pager) scan(prefix, after string) iter.Seq2[store.Entry, error] {
	return func(yield func(store.Entry, error) bool) {
		after := after // each use of the iterator starts afresh
		limit := firstPage
		for {
			entries, err := page(prefix, after, limit)
			if err != nil {
				yield(store.Entry{}, err)
				return
			}
			size := 0
			for _, e := range entries {
				if !yield(e, nil) {
					return
				}
				after = e.Key
				size += len(e.Value)
			}
			if len(entries) < limit {
				return
			}
			if size < lightPage {
				limit = min(2*limit, maxPage)
			}
		}
	}
}

// ranges returns the prefixes in the store of a session's records that start with prefix: one for
// each table that may have some.
func (page pager) ranges(id wick.SessionID, prefix string) (ranges []string, err error) {
	if strings.Contains(prefix, "/") {
		return []string{recordKey(id, prefix)}, nil
	}
	for after := ""; ; {
		next, err := page(recordSpace+prefix, after, 1)
		if len(next) == 0 {
			return ranges, err
		}
		table, _, _ := strings.Cut(next[0].Key[len(recordSpace):], "/")
		ranges = append(ranges, recordKey(id, table))
		after = recordSpace + table + "/~" // beyond every session
	}
}

// records yields a session's records that start with prefix.
func (page pager) records(id wick.SessionID, prefix string) iter.Seq2[Record, error] {
	return page.recordsAfter(id, prefix, "")
}

// recordsAfter is records, from the first that sorts later than after.
func (page pager) recordsAfter(id wick.SessionID, prefix, after string) iter.Seq2[Record, error] {
	if after != "" {
		after = recordKey(id, after)
	}
	return func(yield func(Record, error) bool) {
		ranges, err := page.ranges(id, prefix)
		if err != nil {
			yield(Record{}, err)
			return
		}
		for _, prefix := range ranges {
			for e, err := range page.scan(prefix, after) {
				var r Record
				if err == nil {
					r, err = parseRecord(e)
				}
				if !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}
