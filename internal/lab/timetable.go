package lab

import (
	"context"
	"iter"
	"reflect"
	"sync/atomic"
	"time"

	"example.org/wick/internal/lab/scenario"
)

// A roll is the attendance as the board has taken it so far.
type roll struct {
	Attendance *scenario.Attendance // nil until the warm-up ends; never changed, only replaced
	// Until is the time before which the plan will not change. It is Never once nobody is awaited.
	Until time.Duration
}

// A timetable is the plan as one process follows it. While some of the first
// sessions are still opening, it is firm only a little way ahead.
type timetable struct {
	scenario *scenario.Scenario
	latest   atomic.Pointer[edition]
}

type edition struct {
	roll
	plan     *scenario.Plan
	outdated chan struct{} // closed once there is a later edition
}

// newTimetable starts with the warm-up, which depends on no attendance.
func newTimetable(s *scenario.Scenario) *timetable {
	t := &timetable{scenario: s}
	t.latest.Store(&edition{plan: s.Draw(nil), outdated: make(chan struct{})})
	return t
}

// extend takes a later roll. It is for one goroutine.
func (t *timetable) extend(r roll) {
	last := t.latest.Load()
	next := &edition{r, last.plan, make(chan struct{})}
	if !reflect.DeepEqual(r.Attendance, last.Attendance) {
		next.plan = t.scenario.Draw(r.Attendance)
	}
	t.latest.Store(next)
	close(last.outdated)
}

// firm yields one of the plan's lists, which must be in order of time. It waits
// for each item to be firm, which is before its time, and stops if ctx ends.
func firm[T any](ctx context.Context, t *timetable, list func(*scenario.Plan) []T, at func(*T) time.Duration) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for i := 0; ; {
			e := t.latest.Load()
			for items := list(e.plan); i < len(items) && at(&items[i]) < e.Until; i++ {
				if !yield(&items[i]) {
					return
				}
			}
			if e.Until == scenario.Never {
				return
			}
			select {
			case <-e.outdated:
			case <-ctx.Done():
				return
			}
		}
	}
}

func messageTime(m *scenario.Message) time.Duration { return m.At }
func strikeTime(s *scenario.Strike) time.Duration   { return s.At }
func closingTime(s *scenario.Session) time.Duration { return s.Close }
