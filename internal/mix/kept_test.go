package mix

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/internal/directory"
	"example.org/wick/sphinx"
)

func TestKeptKeysLastUntilTheirEpochsAreOver(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	start := func() *keptKeys { return loadKept(path, slog.New(slog.DiscardHandler)) }
	generation := func(id sphinx.KeyID, now directory.Epoch) []directory.MixKey {
		return []directory.MixKey{{ID: id, Epoch: now, Private: sphinx.GenerateKey()}, {ID: id + 1, Epoch: now + 1, Private: sphinx.GenerateKey()}}
	}
	want := func(when string, keys []directory.MixKey, ids ...sphinx.KeyID) {
		t.Helper()
		if !slices.EqualFunc(keys, ids, func(key directory.MixKey, id sphinx.KeyID) bool { return key.ID == id }) {
			t.Errorf("%s the keys are %v, want %v", when, keys, ids)
		}
	}
	first := generation(10, 100)
	k := start()
	before := k.update(first, false)
	after := k.update(generation(20, 100), false)
	if want("after an eviction", after, 20, 21, 10, 11); after[2].Private != before[0].Private {
		t.Error("a key was replaced by a copy, which has no replay tags")
	}
	want("after a restart", start().update(generation(30, 101), false), 30, 31, 20, 21, 10, 11)
	want("an epoch later", start().update(generation(40, 102), false), 40, 41, 30, 31, 21, 11)

	var expired [sphinx.KeySize]byte
	first[0].Private.Export(&expired)
	if text, _ := os.ReadFile(path); bytes.Contains(text, expired[:]) {
		t.Error("an expired key is still in the file")
	}
	want("with no room for tags", start().update(generation(50, 102), true), 50, 51)
	os.WriteFile(path, []byte("damaged"), 0o600)
	want("from a damaged file", start().update(generation(60, 102), false), 60, 61)
}
