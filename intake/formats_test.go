package intake

import (
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/pressure"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[pageRequest](t, "page-request", replica.SpoolFormat)
	golden.Record[remotePage](t, "page", replica.SpoolFormat)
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

// Its rows had five numbers at first, and then six.
func TestALedgerOfOneEntryIsCarriedOver(t *testing.T) {
	for _, row := range []int{20, 24} {
		old := make([]byte, store.Shards*row)
		old[3] = 5
		old[(store.Shards-1)*row+3] = 7
		entries := []store.Entry{
			{Key: seatsKey, Value: append(old, byte(directory.Closed))},
			{Key: tallyKey(0), Value: encodeTally(pressure.Tally{Seated: 1})},
		}
		if l := must.Get(parseLedger(entries))(t); l.Order != directory.Closed || l.total().Seated != 8 {
			t.Errorf("with rows of %d bytes, the cell is %v, and has %d sessions", row, l.Order, l.total().Seated)
		}
	}
}
