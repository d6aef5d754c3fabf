package intake

import (
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/pressure"
	"example.org/wick/internal/service/store/replica"
)

func TestGoldenRecords(t *testing.T) {
	ranges := version.Format{Name: string(rangeMethod), Oldest: 2, Newest: 2}
	golden.Record[pageRequest](t, "page-request", ranges)
	golden.Record[remotePage](t, "page", ranges)
	golden.Record[cells.List](t, "cells", replica.SpoolFormat)
	golden.Record[cells.State](t, "cell-state", replica.SpoolFormat)
}

func TestGoldenTally(t *testing.T) {
	want := pressure.Tally{Seated: 1, Leaving: 2, Waiting: 3, Pressing: 4, Returning: 5, Kept: 6, Weak: true}
	for _, sample := range golden.Samples(t, "tally", tallyFormat, func() []byte { return encodeTally(want) }) {
		if got := must.Get(decodeTally(sample))(t); got != want {
			t.Errorf("read %+v", got)
		}
	}
}

func TestAPageOfLastRepliesKeepsTheNewestForAMonth(t *testing.T) {
	const today = 100
	var page []byte
	for day := today; day > 0; day-- {
		page = append(page, byte(day))
		page = append(page, "a check of keys.\x07\x7f"...) // and a life, and a length
		page = append(page, make([]byte, 0x7f)...)
	}
	kept := parseLastReplies(page)
	size := len(page) / today
	for day, want := range map[uint64]int{today: lastReplyPage / size, today + lastReplyDays: 1, today + lastReplyDays + 1: 0} {
		if got := marshalLastReplies(kept, day); string(got) != string(page[:want*size]) {
			t.Errorf("on day %d it keeps %d, and not the first %d", day, len(got)/size, want)
		}
	}
}
