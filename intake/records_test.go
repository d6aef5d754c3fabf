package intake

import (
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

// A script is a store that makes the next of its writes before each read. A write is "key=value",
// or "key" to delete it. Its first watch is compacted away, and its second ends with the script.
type script struct {
	writes  [][]string
	log     []store.Entry
	watches int
}

func (s *script) advance() {
	if len(s.writes) == 0 {
		return
	}
	for _, write := range s.writes[0] {
		key, value, put := strings.Cut(write, "=")
		e := store.Entry{Key: key, Revision: int64(len(s.log) + 1)}
		if put {
			e.Value = []byte(value)
		}
		s.log = append(s.log, e)
	}
	s.writes = s.writes[1:]
}

func (s *script) Range(_ context.Context, _, after string, limit int) (entries []store.Entry, _ int64, _ error) {
	s.advance()
	latest := map[string]store.Entry{}
	for _, e := range s.log {
		latest[e.Key] = e
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if e := latest[key]; key > after && e.Value != nil && len(entries) < limit {
			entries = append(entries, e)
		}
	}
	return entries, int64(len(s.log)), nil
}

func (s *script) Watch(_ context.Context, _ string, after int64) iter.Seq2[store.Entry, error] {
	return func(yield func(store.Entry, error) bool) {
		s.watches++
		if s.watches == 1 {
			yield(store.Entry{}, store.ErrCompacted)
			return
		}
		for _, e := range s.log[after:] {
			if !yield(e, nil) {
				return
			}
		}
		yield(store.Entry{}, io.EOF)
	}
}

// Deleting lists one batch after another, so listing a batch must not cost as much as the whole table.
func TestListingFromAKeyReadsNothingBeforeItAndLittleAfter(t *testing.T) {
	var id wick.SessionID
	var table []store.Entry
	for i := range 10_000 {
		table = append(table, store.Entry{Key: recordKey(id, fmt.Sprintf("log/%05d", i))})
	}
	read := 0
	page := pager(func(_, after string, limit int) ([]store.Entry, error) {
		first := sort.Search(len(table), func(i int) bool { return table[i].Key > after })
		read += limit
		return table[first:min(first+limit, len(table))], nil
	})
	var keys []string
	for r := range page.recordsAfter(id, "log/", "log/04999") {
		keys = append(keys, r.Key)
		if len(keys) == 100 {
			break
		}
	}
	if keys[0] != "log/05000" || read > 200 {
		t.Errorf("began at %s, and read %d records", keys[0], read)
	}
}

// All else in a cell's store is its sessions' keys and state, and the service's entries.
func TestAnotherCellReadsOnlyRecords(t *testing.T) {
	for _, prefix := range []string{"", "s", recordSpace[:1]} {
		// A node with no store would panic if it went on to read.
		if _, err := new(Node).readPage(t.Context(), pageRequest{Prefix: []byte(prefix), Limit: 1}); err == nil {
			t.Errorf("%q was read", prefix)
		}
	}
}

func TestAWatchThatStartsAgainNeverGoesBack(t *testing.T) {
	page := strings.Fields("b=1 c=1 d=1 e=1 f=1 g=1 h=1 i=1") // so that each scan reads two: a, and then z
	for name, c := range map[string]struct {
		first, second []string // the writes before each page of the second scan
		key, want     string
	}{
		"changed and deleted ahead of the scan": {nil, []string{"z=2", "z"}, "z", "1,"},
		"deleted and put ahead of the scan":     {nil, []string{"z=2", "z", "z=3"}, "z", "1,3"},
		"deleted, and put behind the scan":      {[]string{"a=2", "a"}, []string{"a=3"}, "a", "1,,3"},
		"changed at the edge of a page":         {nil, []string{"h=2"}, "h", "1,2"},
	} {
		var told []string
		h := &script{writes: [][]string{append(page, "a=1", "z=1"), nil, c.first, c.second}}
		err := follow(t.Context(), h, "", func(e store.Entry) {
			if e.Key == c.key {
				told = append(told, string(e.Value))
			}
		})
		if got := strings.Join(told, ","); err != io.EOF || got != c.want {
			t.Errorf("%s: told %q, want %q: %v", name, got, c.want, err)
		}
	}
}

// A slowScan is a store whose history is gone by the time that a scan of it ends. It changes "a" and "z" in the middle of one.
type slowScan struct {
	script
	changes chan store.Entry
}

func (s *slowScan) Range(ctx context.Context, prefix, after string, limit int) ([]store.Entry, int64, error) {
	before := len(s.log)
	entries, revision, err := s.script.Range(ctx, prefix, after, limit)
	if after != "" {
		for _, e := range s.log[before:] {
			s.changes <- e // for ever, if nothing watches yet
		}
		close(s.changes)
	}
	return entries, revision, err
}

func (s *slowScan) Watch(context.Context, string, int64) iter.Seq2[store.Entry, error] {
	return func(yield func(store.Entry, error) bool) {
		for e := range s.changes {
			yield(e, nil)
		}
	}
}

func TestALargeTableIsWatchedWhileItIsRead(t *testing.T) {
	writes := [][]string{strings.Fields("a=1 b=1 c=1 d=1 e=1 f=1 g=1 h=1 z=1"), nil, {"a=2", "z=2", "z=3"}}
	told := map[string]string{}
	h := &slowScan{script{writes: writes}, make(chan store.Entry)}
	tell := func(e store.Entry) error {
		told[e.Key] += string(e.Value)
		return nil
	}
	followLarge(t.Context(), h, "", func() error { return nil }, tell, func() { told["whole"] = told["z"] })
	if told["a"] != "12" || told["z"] != "3" || told["whole"] != "3" {
		t.Errorf("told %v", told)
	}
}

// A reader may dwell on a record for as long as it likes.
func TestRecordsAreAllReadHoweverOftenTheyArePackedMeanwhile(t *testing.T) {
	var session vault.Session
	var keys []store.Entry
	for i := range 100 {
		r := vault.Record{Key: fmt.Sprintf("log/%03d", i), Value: []byte{1}}
		session.Records = append(session.Records, r)
		keys = append(keys, store.Entry{Key: recordKey(session.ID, r.Key), Value: r.Value})
	}
	v := vault.Last(session.ID)
	v.Add(session)
	packed := []store.Entry{{Key: v.Key, Value: v.Changes()[0].Value}}
	for _, moves := range [][]int{{}, {0}, {1}, {0, 1}, {1, 2}, {0, 1, 3}, {1, 2, 4}, {1, 2, 4, 5, 7}, {3, 4, 5, 6}} {
		s := restless{keys: keys, vault: packed, moves: moves, forgets: true}
		count := 0
		for range instants(s.instant).anywhere(session.ID, "log/", "") {
			count++
		}
		if count != len(keys) {
			t.Errorf("with moves before the reads %v, %d records were read", moves, count)
		}
	}
}

// A restless session is packed or unpacked just before each of some reads.
type restless struct {
	keys, vault []store.Entry
	moves       []int
	packed      bool
	reads       int
	forgets     bool // an instant, as soon as there has been a move since
}

func (s *restless) instant() pager {
	var all []store.Entry
	return func(prefix, after string, limit int) ([]store.Entry, error) {
		moved := slices.Contains(s.moves, s.reads)
		s.packed = s.packed != moved
		s.reads++
		switch {
		case all == nil && s.packed:
			all = s.vault
		case all == nil:
			all = s.keys
		case moved && s.forgets:
			return nil, store.ErrCompacted
		}
		return pageOf(all, prefix, after, limit), nil
	}
}

func pageOf(all []store.Entry, prefix, after string, limit int) (found []store.Entry) {
	for _, e := range all {
		if strings.HasPrefix(e.Key, prefix) && e.Key > after && len(found) < limit {
			found = append(found, e)
		}
	}
	return found
}

// readAmidMoves reads several tables with every timing of up to three moves.
func readAmidMoves(t *testing.T, forgets bool) {
	const reads = 40
	want := []string{"a", "a-b/1", "a/1", "a/2", "a/3", "a/4", "a/5", "a/6", "a/7", "a/8", "a/9", "b/1"}
	var session vault.Session
	var keys []store.Entry
	for _, key := range want {
		session.Records = append(session.Records, vault.Record{Key: key, Value: []byte{1}})
		keys = append(keys, store.Entry{Key: recordKey(session.ID, key), Value: []byte{1}})
	}
	slices.SortFunc(keys, func(a, b store.Entry) int { return strings.Compare(a.Key, b.Key) })
	v := vault.Last(session.ID)
	v.Add(session)
	packed := []store.Entry{{Key: v.Key, Value: v.Changes()[0].Value}}
	for i := range 2 * reads * reads * reads {
		s := restless{keys: keys, vault: packed, forgets: forgets, packed: i%2 == 0, moves: []int{i / 2 % reads, i / 2 / reads % reads, i / 2 / reads / reads}}
		if !slices.IsSorted(s.moves) {
			continue
		}
		var got []string
		for r, err := range instants(s.instant).anywhere(session.ID, "", "") {
			must.Succeed(t, err)
			got = append(got, r.Key)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("with moves before the reads %v, only %q were read", s.moves, got)
		}
	}
}

func TestNoTableIsSkippedThoughASessionMovesAsItIsRead(t *testing.T) { readAmidMoves(t, false) }

func TestRecordsAreAllReadThoughASessionIsUnpackedAndPackedBetweenTwoOfThem(t *testing.T) {
	readAmidMoves(t, true)
}
