package gateway

import (
	"iter"
	"time"
)

// A timetable lists sources by when each is next due, so that thousands of them
// need no timers. Entries must be added in order.
type timetable []entry

type entry struct {
	at     time.Time
	source *source
}

func (t *timetable) add(at time.Time, s *source) {
	*t = append(*t, entry{at, s})
}

// due removes the entries up to now, and yields those whose link is still open.
func (t *timetable) due(now time.Time) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		for len(*t) > 0 && !(*t)[0].at.After(now) {
			e := (*t)[0]
			(*t)[0] = entry{}
			*t = (*t)[1:]
			if e.source.conn != nil && !yield(e.source) {
				return
			}
		}
	}
}
