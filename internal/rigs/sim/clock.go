package sim

import (
	"container/heap"
	"time"
)

// Genesis is when every world begins.
var Genesis = time.Unix(1_800_000_000, 0)

// A Clock is virtual time, which jumps from one event to the next. Events that are due at the same
// moment happen in the order in which they were planned.
type Clock struct {
	Now     time.Time
	agenda  agenda
	planned int
}

type event struct {
	at    time.Time
	order int
	do    func()
}

// An agenda is a heap, with the next event first.
type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at.Before(a[j].at) || a[i].at.Equal(a[j].at) && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// After plans an event.
func (c *Clock) After(d time.Duration, do func()) {
	c.planned++
	heap.Push(&c.agenda, event{c.Now.Add(max(d, 0)), c.planned, do})
}

// Advance runs the next event. If none is due by end, it moves the time there and returns false.
func (c *Clock) Advance(end time.Time) bool {
	if len(c.agenda) == 0 || c.agenda[0].at.After(end) {
		c.Now = end
		return false
	}
	next := heap.Pop(&c.agenda).(event)
	c.Now = next.at
	next.do()
	return true
}

// setTimer moves a timer, which is the time that it is set for. The zero time stops it.
func (c *Clock) setTimer(timer *time.Time, at time.Time, do func()) {
	if at.Equal(*timer) {
		return
	}
	*timer = at
	if at.IsZero() {
		return
	}
	c.After(at.Sub(c.Now), func() {
		if timer.Equal(at) {
			*timer = time.Time{}
			do()
		}
	})
}
