package supply

import (
	"testing"
	"time"
)

func TestHoweverManySnapshotsComeTheyReachBackAMinute(t *testing.T) {
	for _, gap := range []time.Duration{100 * time.Millisecond, takenEvery / 2, takenEvery * 9 / 10, time.Minute} {
		var s Supplier
		now := start
		for below := range Number(2000) {
			now = now.Add(gap)
			s.noteTaken(now, below)
		}
		newest := s.taken[len(s.taken)-1]
		if len(s.taken) > maxTaken || now.Sub(s.taken[0].by) < time.Minute || newest != (taken{now, 1999}) {
			t.Errorf("with one every %v, %d are kept, from %v ago", gap, len(s.taken), now.Sub(s.taken[0].by))
		}
	}
}
