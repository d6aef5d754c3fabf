package rewrite

// Package intake has had these keys at every level.

import (
	"encoding/hex"
	"fmt"
	"strings"

	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

const (
	stateSpace  = "s/" // s/<shard>/<session>/<the state machine's key>
	tombSpace   = "t/" // t/<session>
	recordSpace = "r/" // r/<table>/<session><the rest of the record's key>
	holderSpace = "h/" // h/<box>: the session that is attached to it
	boxSpace    = "b/" // b/<session>: the box that it is attached to
	sharedSpace = "e/" // e/<the entry's key>

	daybookSpace = "j/"
)

// An ID is a session's.
type ID = [16]byte

const idDigits = 2 * len(ID{})

// A Record is one of a session's.
type Record struct {
	Session ID
	Key     string
	Value   []byte
}

func statePrefix(id ID) string {
	return fmt.Sprintf("%s%02d/%x/", stateSpace, store.ShardOf(id[:]), id)
}

func tombKey(id ID) string { return fmt.Sprintf("%s%x", tombSpace, id) }

func holderKey(box ID) string { return fmt.Sprintf("%s%x", holderSpace, box) }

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

func parseVault(e store.Entry) (vault.Vault, error) {
	v, err := vault.Parse(e)
	if err != nil {
		return v, fmt.Errorf("the record %q: %w", e.Key, err)
	}
	return v, nil
}
