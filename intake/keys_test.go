package intake

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
)

func TestRecordsComeInOrderThoughOneTablesNameBeginsAnothers(t *testing.T) {
	keys := []string{"a", "a!", "a-b", "a-b-c/1", "a-b/1", "a.z", "a/", "a/1", "a/2", "a0", "ab/1", "b", "b-c/1", "c-d", "c/1"}
	var stored []string
	for _, key := range keys {
		stored = append(stored, recordKey(wick.SessionID{1}, key), recordKey(wick.SessionID{2}, key))
	}
	slices.Sort(stored)
	page := pager(func(prefix, after string, limit int) (entries []store.Entry, err error) {
		for _, key := range stored {
			if strings.HasPrefix(key, prefix) && key > after && len(entries) < limit {
				entries = append(entries, store.Entry{Key: key})
			}
		}
		return entries, nil
	})
	for _, prefix := range append([]string{"", "a-"}, keys...) {
		for _, after := range append([]string{"", "a+", "b-"}, keys...) {
			var got []string
			for r, err := range page.recordsAfter(wick.SessionID{1}, prefix, after) {
				must.Succeed(t, err)
				got = append(got, r.Key)
			}
			want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
			if !slices.Equal(got, want) {
				t.Fatalf("with %q after %q: got %q, want %q", prefix, after, got, want)
			}
		}
	}
}
