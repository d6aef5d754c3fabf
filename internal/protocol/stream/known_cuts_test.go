package stream

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestAWholeStreamIsSparedHoweverManyAreCutAroundIt(t *testing.T) {
	if known.Bug(t, "157", "a stream that delivered all is doubted") {
		return
	}
	a, b := newPair(t)
	var ids []ID
	for i := range maxOutcomes + 2 {
		ids = append(ids, a.open(false, []byte("ab")).id)
		settle(a, b)
		conclude(a, b, ids[i], i != 1)
	}
	if !a.Cuts().Spare(ids[1], 2) {
		t.Error("a stream that delivered all is doubted")
	}
}
