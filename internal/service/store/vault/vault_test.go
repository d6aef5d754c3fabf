package vault

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
)

func TestSessionsAreFoundThroughSplitsAndRemovals(t *testing.T) {
	spool := map[string][]byte{}
	open := func(id [16]byte) Vault {
		prefix, after := Seek(id)
		for _, key := range slices.Sorted(maps.Keys(spool)) {
			if strings.HasPrefix(key, prefix) && key > after {
				return must.Get(Parse(store.Entry{Key: key, Value: spool[key]}))(t)
			}
		}
		return Last(id)
	}
	kept := map[[16]byte][]byte{}
	for range 3000 {
		id := [16]byte{15: byte(rand.N(256))} // as alike as a stranger could make them
		v := open(id)
		s := v.Find(id)
		if (s == nil) != (kept[id] == nil) || s != nil && !bytes.Equal(s.Records[0].Value, kept[id]) {
			t.Fatalf("session %x is %v", id, s)
		}
		if s != nil {
			v.Remove(id)
			delete(kept, id)
		} else {
			kept[id] = bytes.Repeat(id[15:], 1+rand.N(MaxSession))
			v.Add(Session{ID: id, Tomb: []byte{1}, Records: []Record{{"head/", kept[id]}}})
		}
		for _, c := range v.Changes() {
			spool[c.Key] = c.Value
			if c.Delete {
				delete(spool, c.Key)
			}
			if len(c.Value) >= splitAt {
				t.Fatalf("a vault has %d bytes", len(c.Value))
			}
		}
	}
}

// The disk has lost the upper half of one split, and the lower half of the next.
func TestMendKeepsAnOnlyCopyThatWasNotDeleted(t *testing.T) {
	var ids [][16]byte // of one shard, in order
	for id := [16]byte{}; len(ids) < 6; id[0]++ {
		for store.ShardOf(id[:]) != 0 {
			id[15]++
			id[14] = byte(rand.N(256))
		}
		ids = append(ids, id)
	}
	lost := ids[0]
	deleted := ids[1]
	unpacked := ids[2]
	repacked := ids[3]
	sound := ids[4]
	_, end := Seek(sound)
	stale := Last(sound)
	later := Vault{Key: end + "."}
	for _, id := range ids {
		stale.Add(Session{ID: id})
	}
	later.Add(Session{ID: sound})
	spool := []store.Entry{
		{Key: stale.Key, Value: stale.Changes()[0].Value, Revision: 1},
		{Key: later.Key, Value: later.Changes()[0].Value, Revision: 9},
		{Key: "e/line", Value: slices.Concat([]byte("of"), deleted[:], unpacked[:])}, // its deletion is lost too
		{Key: fmt.Sprintf("t/%x", unpacked), Value: []byte{1}, Revision: 3},
		{Key: fmt.Sprintf("r/head/%x", unpacked), Value: []byte{1}, Revision: 3},
		{Key: fmt.Sprintf("r/head/%x", deleted), Revision: 4},
		{Key: fmt.Sprintf("t/%x", deleted), Revision: 5},
		{Key: fmt.Sprintf("r/log/%x/open", repacked), Revision: 6},
		{Key: fmt.Sprintf("t/%x", repacked), Revision: 6},
	}
	var kept [][16]byte
	for _, c := range Mend(func(prefix string, visit func(store.Entry)) {
		for _, e := range spool {
			if strings.HasPrefix(e.Key, prefix) {
				visit(e)
			}
		}
	}) {
		if v := must.Get(Parse(store.Entry{Value: c.Value}))(t); c.Key == later.Key {
			kept = v.ids()
		}
	}
	if !slices.Equal(kept, [][16]byte{lost, repacked, sound}) {
		t.Errorf("the vault has %x, of which %x was deleted", kept, deleted)
	}
}
