package migrate

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

// BenchmarkPackedConversations converts 100,000 copies of a real one, in memory.
func BenchmarkPackedConversations(b *testing.B) {
	entries, id := cellWith(b, "ended.txt")
	var sample vault.Session
	for _, e := range entries {
		if v, _ := vault.Parse(e); strings.HasPrefix(e.Key, vault.Space) && v.Find(id) != nil {
			sample = *v.Find(id)
		}
	}
	shards := map[string]*vault.Vault{}
	for range 100_000 {
		s := vault.Session{Tomb: sample.Tomb, Records: slices.Clone(sample.Records)}
		rand.Read(s.ID[:])
		head := &s.Records[slices.IndexFunc(s.Records, func(r vault.Record) bool { return r.Key == "head/" })]
		head.Value = slices.Clone(head.Value)
		rand.Read(head.Value[1:][:len(s.ID)]) // the conversation's ID
		last := vault.Last(s.ID)
		if shards[last.Key] == nil {
			shards[last.Key] = &last
		}
		shards[last.Key].Add(s)
	}
	entries = nil
	for _, v := range shards {
		for _, c := range v.Changes() {
			entries = append(entries, store.Entry{Key: c.Key, Value: c.Value})
		}
	}
	for b.Loop() {
		must.Succeed(b, convert(cellOf(4, entries)))
	}
}
