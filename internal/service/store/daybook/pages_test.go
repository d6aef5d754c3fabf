package daybook

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/replica"
)

func TestPagesAreSkippedOnlyIfEveryShardWasPostedAsItMoved(t *testing.T) {
	const posting = 7
	s := spool{}
	books := []*Book{newBook(0), newBook(1)}
	var g Group
	for _, b := range books {
		s.apply(g.Post(b, 0)...)
	}
	var later Group
	later.Add(books[1], replica.Change{Key: "key", Value: []byte("value"), Lazy: true})
	s.apply(later.Pages("tenure", 1)...)
	for _, c := range []struct {
		shards []int
		moved  []int64
		skips  bool
	}{
		{[]int{0}, []int64{posting, posting + 1}, true},
		{[]int{1}, []int64{posting, posting + 1}, false},
		{[]int{0, 1}, []int64{posting, posting + 1}, false},
		{[]int{2}, []int64{0, 0, 0}, false},
		{[]int{1}, nil, false},
	} {
		skipped := true
		read := func(prefix, after string, limit int) ([]replica.Entry, error) {
			skipped = skipped && prefix != pageSpace
			entries, err := s.read(prefix, after, limit)
			for i := range entries {
				entries[i].Revision = posting
			}
			return entries, err
		}
		opened := must.Get(Open(read, c.shards, c.moved...))(t)
		if skipped != c.skips || slices.Contains(c.shards, 1) && opened[1].Get("key") == nil {
			t.Errorf("shards %v, moved at %v: skipped is %v, or a note is lost", c.shards, c.moved, skipped)
		}
	}
}
