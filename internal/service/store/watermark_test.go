package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	hoplimits "example.org/wick/internal/hop/limits"
)

// A countedSpool has only the tenures' counts.
type countedSpool struct {
	revision int64
	entries  map[string]Entry
}

func (s countedSpool) copy() countedSpool { return countedSpool{s.revision, maps.Clone(s.entries)} }

func (s countedSpool) counts() counts { return countsIn(slices.Collect(maps.Values(s.entries))) }

// Three nodes begin far more tenures than are remembered, each from a copy that lags. A lying relay keeps every mark for ever.
func TestNoMarkRefusesASoundSpoolAndEveryLaterOneRefusesACopy(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		spool := countedSpool{entries: map[string]Entry{}}
		past := []countedSpool{spool.copy()}
		var tenures [3]Progress
		var marks []Progress // marks[i] is of the commit that follows past[i]
		for step := range 8 * hoplimits.Watermarks {
			node := min(dice.IntN(3), dice.IntN(3), dice.IntN(3)) // so the last is often idle for long
			p := &tenures[node]
			if p.Tenure == "" || dice.IntN(2) == 0 {
				read := past[max(0, step-dice.IntN(4))]
				for _, old := range read.counts().old() {
					if spool.entries[old.Key].Revision == old.Revision {
						delete(spool.entries, old.Key)
					}
				}
				*p = Progress{Tenure: fmt.Sprint(step), Since: read.revision}
			}
			p.Commits++
			spool.revision++
			key := countSpace + p.Tenure
			spool.entries[key] = Entry{Key: key, Value: binary.BigEndian.AppendUint64(nil, p.Commits), Revision: spool.revision}
			marks = append(marks, *p)
			past = append(past, spool.copy())
		}
		for at := 0; at < len(past); at += 1 + dice.IntN(8) {
			c := past[at].counts()
			if i := slices.IndexFunc(marks[:at], c.lacks); i >= 0 {
				t.Fatalf("seed %d: the spool of step %d is refused for the mark of step %d", seed, at, i)
			}
			for i, later := range marks[at:] {
				beganLongAgo := later.Since < past[at].revision-hoplimits.Watermarks/2
				if c.has(later) || !c.lacks(later) && !beganLongAgo {
					t.Fatalf("seed %d: the copy of step %d passes, with the mark of step %d", seed, at, at+i)
				}
			}
		}
		if !slices.ContainsFunc(marks, func(p Progress) bool { return !spool.counts().has(p) }) {
			t.Fatalf("seed %d forgets no count", seed)
		}
	}
}
