package gateway

import (
	"iter"
	"slices"
	"time"
)

// A timetable lists sources by when each is next due, so that thousands of them
// need no timers. Entries come nearly in order, so a sorted slice is enough.
type timetable []entry

type entry struct {
	at     time.Time
	source *source
}

func (t *timetable) add(at time.Time, s *source) {
	i := len(*t)
	for i > 0 && (*t)[i-1].at.After(at) {
		i--
	}
	*t = slices.Insert(*t, i, entry{at, s})
}

// due removes the entries up to now, and yields those whose link is still open.
func (t *timetable) due(now time.Time) iter.Seq2[time.Time, *source] {
	return func(yield func(time.Time, *source) bool) {
		for len(*t) > 0 && !(*t)[0].at.After(now) {
			e := (*t)[0]
			(*t)[0], *t = entry{}, (*t)[1:]
			if e.source.conn != nil && !yield(e.at, e.source) {
				return
			}
		}
	}
}
