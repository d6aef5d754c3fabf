package conversation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

type documentsTx struct{ countingTx }

func (tx *documentsTx) Keys(string) []string { return slices.Sorted(maps.Keys(tx.records)) }

func TestAnEarlierCountOfDocumentsIsMendedByAnEditorsNextChange(t *testing.T) {
	s := Step{Head: Head{Stage: Live, Shredded: 2}, tx: &documentsTx{countingTx{records: map[string][]byte{}}}, world: World{Now: time.Now}}
	for position, kind := range []tipline.Kind{tipline.Upload, tipline.Upload, tipline.FromEditor} {
		s.Count[kind]++
		s.saveDocument(&Document{Entry: tipline.Entry{Position: position, Kind: kind, Document: &tipline.Document{Deleted: position > 0}}})
	}
	for range 2 {
		if err := s.Change(Asker{}, filing.Change{Label: "a"}); err != nil || s.Shown().Count[tipline.Upload] != 1 {
			t.Fatalf("it counts %d documents: %v", s.Shown().Count[tipline.Upload], err)
		}
	}
}
