package vault

import (
	"bytes"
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
