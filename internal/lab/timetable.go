package lab

import (
	"context"
	"iter"
	"reflect"
	"sync/atomic"
	"time"

	"example.org/wick/internal/lab/scenario"
)

// drawAhead is how far a plan that may yet change is drawn beyond what is firm. Every process draws
// it each second while sessions open late, which is when the machine has the least time to spare.
const drawAhead = 5 * time.Second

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
	horizon  time.Duration // of plan
	outdated chan struct{} // closed once there is a later edition
}

// newTimetable starts with the warm-up, which depends on no attendance.
func newTimetable(s *scenario.Scenario) *timetable {
	t := &timetable{scenario: s}
	t.latest.Store(&edition{plan: s.Draw(nil), horizon: scenario.Never, outdated: make(chan struct{})})
	return t
}

// extend takes a later roll. It is for one goroutine.
func (t *timetable) extend(r roll) {
	last := t.latest.Load()
	next := &edition{r, last.plan, last.horizon, make(chan struct{})}
	if r.Until > last.horizon || !reflect.DeepEqual(r.Attendance, last.Attendance) {
		next.horizon = min(r.Until, scenario.Never-drawAhead) + drawAhead
		next.plan = t.scenario.DrawUntil(r.Attendance, next.horizon)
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
