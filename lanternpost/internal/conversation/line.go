package conversation

import (
	"encoding/json"
	"slices"
	"time"
)

// LineKey is the shared entry that has a cell's [Line], up to its last stale restore.
const LineKey = "conversation-line"

// A Line is the past that a spool comes from. Each stale restore ends one stretch of it. A stretch that is missing proves nothing.
type Line []Stretch

// A Stretch is all that a cell saved Until some time, while its [Restores] had this Stale.
type Stretch struct{ Stale, Until time.Time }

// ReadLine reads that entry's value.
func ReadLine(value []byte) (l Line) {
	if json.Unmarshal(value, &l) != nil { // most cells have none
		return nil
	}
	return l
}

// Then adds a stretch, unless the line already has its end.
func (l Line) Then(next Stretch) Line {
	if slices.ContainsFunc(l, func(s Stretch) bool { return s.Stale.Equal(next.Stale) }) {
		return l
	}
	return append(l, next)
}

// Shared returns the time up to which two lines of one cell are known to be the same, or zero.
func (l Line) Shared(other Line) (until time.Time) {
	for _, a := range l {
		for _, b := range other {
			if a.Stale.Equal(b.Stale) {
				until = slices.MinFunc([]time.Time{a.Until, b.Until}, time.Time.Compare)
			}
		}
	}
	return until
}
