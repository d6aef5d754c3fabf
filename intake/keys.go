package intake

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.org/wick/api"
	"example.org/wick/internal/service/store"
)

// The store's key space. The first six, and the vaults, are written only by a session's owner. The store keeps j/ for itself.
const (
	stateSpace     = "s/"    // s/<shard>/<session>/<the state machine's key>
	tombSpace      = "t/"    // t/<session>: how it ended, for as long as it has records
	recordSpace    = "r/"    // r/<table>/<session><the rest of the record's key>
	holderSpace    = "h/"    // h/<box>: the session that is attached to it
	boxSpace       = "b/"    // b/<session>: the box that it is attached to
	lastReplySpace = "l/"    // l/<shard>/<page>: see lastreply.go
	sharedSpace    = "e/"    // e/<the entry's key>
	seatsKey       = "seats" // the operator's order, and seats/<shard>: see ledger.go
)

// idDigits is the length of a session's ID in a key.
const idDigits = 2 * len(api.SessionID{})

var shardPrefixes = func() (prefixes [store.Shards]string) {
	for shard := range prefixes {
		prefixes[shard] = fmt.Sprintf("%s%02d/", stateSpace, shard)
	}
	return prefixes
}()

func shardPrefix(shard int) string { return shardPrefixes[shard] }

func statePrefix(id api.SessionID) string {
	return shardPrefix(store.ShardOf(id[:])) + id.String() + "/"
}

func sessionOfState(shard int, key string) (api.SessionID, error) {
	digits := strings.TrimPrefix(key, shardPrefix(shard))
	return api.ParseSessionID(digits[:min(idDigits, len(digits))])
}

func tombKey(id api.SessionID) string    { return tombSpace + id.String() }
func holderKey(box api.SessionID) string { return holderSpace + box.String() }
func boxKey(id api.SessionID) string     { return boxSpace + id.String() }

// recordKey puts the table first, so that one range covers a table in all sessions.
func recordKey(id api.SessionID, key string) string {
	table, _, _ := strings.Cut(key, "/")
	return recordSpace + table + "/" + id.String() + key[len(table):]
}

func parseRecord(e store.Entry) (r Record, err error) {
	table, rest, _ := strings.Cut(strings.TrimPrefix(e.Key, recordSpace), "/")
	id := rest[:min(idDigits, len(rest))]
	r.Key = table + rest[len(id):]
	r.Value = e.Value
	r.Session, err = api.ParseSessionID(id)
	return r, err
}

// A pager reads at most limit entries that start with prefix and sort later than after.
type pager func(prefix, after string, limit int) ([]store.Entry, error)

// An instants returns a pager whose reads are all of the instant of its first. One that is used for too long fails with [store.ErrCompacted].
type instants func() pager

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

// A span is some records of one table that no other's come between: all that start with prefix, or
// the one that is named by the table alone.
type span struct {
	table, prefix string
	alone         bool // only that one
	without       bool // all but that one
}

// spans returns those that may have a session's records that start with prefix, in the order of the records' keys.
func (page pager) spans(prefix string) (spans []span, err error) {
	table, _, narrow := strings.Cut(prefix, "/")
	if narrow {
		return []span{{table: table, prefix: prefix}}, nil
	}
	for after := ""; ; {
		next, err := page(recordSpace+prefix, after, 1)
		if len(next) == 0 {
			return spans, err
		}
		table, _, _ := strings.Cut(next[0].Key[len(recordSpace):], "/")
		// The store has the table "a-b" before "a", but its records belong between "a" and "a/1".
		first := slices.IndexFunc(spans, func(s span) bool { return s.table > table })
		if first >= 0 {
			spans = slices.Insert(spans, first, span{table: table, prefix: table, alone: true})
		}
		spans = append(spans, span{table: table, prefix: table, without: first >= 0})
		after = recordSpace + table + "/~" // beyond every session
	}
}

// in yields a session's records in a span that sort later than after.
func (page pager) in(s span, id api.SessionID, after string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		from := ""
		if strings.HasPrefix(after, s.table+"/") {
			from = recordKey(id, after)
		} else if after > s.table+"/" {
			return
		}
		for e, err := range page.scan(recordKey(id, s.prefix), from) {
			var r Record
			if err == nil {
				r, err = parseRecord(e)
			}
			bare := r.Key == s.table
			switch {
			case err != nil:
				yield(r, err)
				return
			case s.alone && !bare:
				return
			case s.without && bare, after != "" && r.Key <= after:
			case !yield(r, nil):
				return
			}
		}
	}
}

// records yields a session's records that start with prefix.
func (page pager) records(id api.SessionID, prefix string) iter.Seq2[Record, error] {
	return page.recordsAfter(id, prefix, "")
}

// recordsAfter is records, from the first that sorts later than after.
func (page pager) recordsAfter(id api.SessionID, prefix, after string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		spans, err := page.spans(prefix)
		if err != nil {
			yield(Record{}, err)
			return
		}
		for _, s := range spans {
			for r, err := range page.in(s, id, after) {
				if !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}
