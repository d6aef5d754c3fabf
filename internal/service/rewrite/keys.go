package rewrite

// Package intake has had these keys at every level.

import (
	"encoding/hex"
	"fmt"
	"iter"
	"strings"

	"example.org/wick/internal/service/store"
)

const (
	stateSpace  = "s/" // s/<shard>/<session>/<the state machine's key>
	tombSpace   = "t/" // t/<session>
	recordSpace = "r/" // r/<table>/<session><the rest of the record's key>
	sharedSpace = "e/" // e/<the entry's key>
)

// An ID is a session's.
type ID = [16]byte

const idDigits = 2 * len(ID{})

// A Record is one of a session's, or else a shared entry.
type Record struct {
	Session ID
	Key     string
	Value   []byte
}

func statePrefix(id ID) string {
	return fmt.Sprintf("%s%02d/%x/", stateSpace, store.ShardOf(id[:]), id)
}

func tombKey(id ID) string { return fmt.Sprintf("%s%x", tombSpace, id) }

func tableOf(key string) string {
	table, _, _ := strings.Cut(key, "/")
	return table
}

func recordKey(id ID, key string) string {
	table := tableOf(key)
	return recordSpace + table + "/" + hex.EncodeToString(id[:]) + key[len(table):]
}

// cutID returns the session whose key that is, and what follows its ID.
func cutID(key string) (id ID, rest string, err error) {
	rest = key[len(recordSpace):]
	if !strings.HasPrefix(key, tombSpace) { // a table or a shard comes first
		_, rest, _ = strings.Cut(rest, "/")
	}
	if n, _ := hex.Decode(id[:], []byte(rest[:min(idDigits, len(rest))])); n < len(id) {
		return id, "", fmt.Errorf("the key %q names no session", key)
	}
	return id, rest[idDigits:], nil
}

func parseRecord(e store.Entry) (Record, error) {
	id, rest, err := cutID(e.Key)
	return Record{id, tableOf(e.Key[len(recordSpace):]) + rest, e.Value}, err
}

// scan yields the entries that start with prefix and sort later than after. It reads few at a time, since a value may be a part of a document.
func scan(spool Spool, prefix, after string) iter.Seq2[store.Entry, error] {
	const limit = 64
	return func(yield func(store.Entry, error) bool) {
		for after := after; ; {
			page, err := spool.Page(prefix, after, limit)
			if err != nil {
				yield(store.Entry{}, err)
				return
			}
			for _, e := range page {
				if !yield(e, nil) {
					return
				}
				after = e.Key
			}
			if len(page) < limit {
				return
			}
		}
	}
}

// get returns nil if there is no such key.
func get(spool Spool, key string) ([]byte, error) {
	page, err := spool.Page(key, "", 1)
	if len(page) == 0 || page[0].Key != key {
		return nil, err
	}
	return page[0].Value, nil
}
