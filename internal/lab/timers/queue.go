// Package timers has those of a crowd of sources in one process.
package timers

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

// idleWorkers are kept between timers, so that their stacks need not grow again.
const idleWorkers = 4

// A Queue has the timers of thousands of sessions. They fire in the order of their times, and never early.
//
// Distant timers wait for a common beat, since to wake the process, with a cold cache, costs more than a timer's work does.
// If the process cannot keep up, timers queue like its other work, as those of [when.AfterFunc] do.
type Queue struct {
	beat    time.Duration
	distant time.Duration
	sooner  chan struct{} // the first timer has changed
	work    chan func()
	idle    chan struct{} // has a token for each idle worker

	mu     sync.Mutex
	timers timerHeap
}

// NewQueue returns a Queue in which a timer that is set for distant or longer waits for the next multiple of beat.
func NewQueue(beat, distant time.Duration) *Queue {
	return &Queue{beat: beat, distant: distant, sooner: make(chan struct{}, 1), work: make(chan func()), idle: make(chan struct{}, idleWorkers)}
}

// Run fires timers until ctx ends. It tells late how long after its time, or its beat, each was started.
func (q *Queue) Run(ctx context.Context, late func(time.Duration)) {
	defer close(q.work)
	alarm := time.NewTimer(0)
	for ctx.Err() == nil {
		f, wait := q.takeDue()
		if f != nil {
			due := time.Now().Add(wait)
			q.start(func() {
				late(time.Since(due))
				f()
			})
			// One worker can then take timer after timer. But a busy process would start only one in each round of its work.
			if -wait < q.beat {
				runtime.Gosched()
			}
			continue
		}
		alarm.Reset(wait)
		select {
		case <-alarm.C:
		case <-q.sooner:
		case <-ctx.Done():
		}
	}
}

// takeDue returns the time until the first timer, and its function if that is due.
func (q *Queue) takeDue() (f func(), wait time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.timers) == 0 {
		return nil, time.Hour
	}
	wait = time.Until(q.timers[0].at)
	if wait > 0 {
		return nil, wait
	}
	return heap.Pop(&q.timers).(*queued).f, wait
}

// start never waits for a worker, since a function may wait for the disk.
func (q *Queue) start(f func()) {
	select {
	case q.work <- f:
	default:
		go q.serve(f)
	}
}

func (q *Queue) serve(f func()) {
	for f != nil {
		f()
		select {
		case q.idle <- struct{}{}:
			f = <-q.work
			<-q.idle
		default:
			return
		}
	}
}

// AfterFunc is [AfterFunc] in this Queue.
func (q *Queue) AfterFunc(d time.Duration, f func()) when.Timer {
	t := &queued{queue: q, f: f, place: notQueued}
	t.Reset(d)
	return t
}

// A queued is one timer of a Queue, whose lock guards it.
type queued struct {
	queue *Queue
	f     func()
	at    time.Time
	place int // in the heap
}

const notQueued = -1

func (t *queued) Reset(d time.Duration) (wasSet bool) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	wasSet = t.remove()
	t.at = time.Now().Add(d)
	if d >= q.distant {
		t.at = when.OnBeat(t.at, q.beat)
	}
	heap.Push(&q.timers, t)
	if t.place == 0 && len(q.sooner) == 0 {
		q.sooner <- struct{}{}
	}
	return wasSet
}

func (t *queued) Stop() (wasSet bool) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return t.remove()
}

func (t *queued) remove() (wasSet bool) {
	if t.place == notQueued {
		return false
	}
	heap.Remove(&t.queue.timers, t.place)
	return true
}

type timerHeap []*queued

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at.Before(h[j].at) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place = i
	h[j].place = j
}

func (h *timerHeap) Push(x any) {
	t := x.(*queued)
	t.place = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.place = notQueued
	(*h)[last] = nil
	*h = (*h)[:last]
	return t
}
