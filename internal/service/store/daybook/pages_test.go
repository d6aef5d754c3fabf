package daybook

import (
	"slices"
	"testing"
)

func TestOnlyTheWritersPagesAreReadUnlessOneShardsAreUnknown(t *testing.T) {
	byShard := map[int][]string{0: nil, 1: {"dead"}, 2: {"dead"}}
	writers := func(shard int, _ int64) ([]string, bool) {
		tenures, known := byShard[shard]
		return tenures, known
	}
	for _, c := range []struct {
		shards []int
		want   []string
	}{
		{[]int{0}, nil},
		{[]int{0, 1, 2}, []string{pageSpace + "dead/"}},
		{[]int{1, 3}, []string{pageSpace}},
	} {
		if got := new(marks).pagesOf(c.shards, writers); !slices.Equal(got, c.want) {
			t.Errorf("for shards %v it reads %q", c.shards, got)
		}
	}
}
