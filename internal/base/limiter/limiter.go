// Package limiter bounds the requests that are on their way to one server, by how long they take.
//
// So many may be under way as are answered within a target. Behind them is a queue, which holds what will have its turn
// soon. The rest are refused, and told when to come back. It promises that:
//
//   - a server that keeps up, or that answers nobody, has nothing refused;
//   - those who are refused come back no faster than twice the rate of answers, or once in [MostRetry];
//   - nothing is refused once the queue has gone;
//   - a request whose asker has gone, or has spent most of its time, is never begun.
//
// share.go says who goes first.
package limiter

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// The places double in each round of answers that take under half the target, grow by a quarter in each that is
	// within it, and halve in each that misses it.
	firstPlaces = 128
	leastPlaces = 32
	// queueTargets is the longest wait for a place, in targets. To be refused would cost about half of that.
	queueTargets = 2.5
	// A queue that is younger than burstTargets may be a burst, for which the places have yet to grow.
	burstTargets = 0.25
	// While the places are growing, the pace of answers is taken to become growth times what it is.
	growth = 4
	// With no answer for outageTargets the server is away. Up to mostWaiting then wait for it, as long as their askers do.
	outageTargets = 2
	mostWaiting   = 2048
	// paceOver is the number of answers over which their pace is averaged.
	paceOver = 32
	// Retries are spread at overbooking times the rate of answers, since clients add a random part, and the server may get faster.
	overbooking = 2

	// LeastRetry and MostRetry bound the time after which a request is to be made again.
	LeastRetry = time.Second
	MostRetry  = 10 * time.Second
)

// ErrFull is for a request that finds no room to wait for a server that is away.
var ErrFull = errors.New("too many requests are waiting for a node that does not answer")

// A Limiter stands before one server.
type Limiter struct {
	target func() time.Duration

	mu       sync.Mutex
	places   float64
	underWay int
	each     time.Duration // of late, from one answer to the next if every place is taken
	latency  time.Duration // of late, from having a place to the answer
	answered time.Time
	booked   time.Time // until when retries have been spread
	since    time.Time // when that stretch of refusals began

	heavy, light list.List // of *waiter
	heavyInARow  int       // see next
	shares       shares
}

type waiter struct {
	came  time.Time
	last  time.Time     // when it is too late to begin; zero for never
	queue *list.List    // that it is in, or nil
	place *list.Element // in that
	turn  chan struct{} // closed once it has left the queue
	begun bool          // and has a place
}

// New returns a limiter. target gives the time within which a server that has no backlog answers.
func New(target func() time.Duration) *Limiter {
	return &Limiter{target: target, places: firstPlaces, shares: shares{askers: map[Key]*asker{}}}
}

// Do calls request in its turn, and returns its error. Or else it does not call it, and returns when to ask again, or why not.
// Requests with one key have one share of the server between them. size is in bytes.
func (l *Limiter) Do(ctx context.Context, key Key, size int, request func() error) (retryAfter time.Duration, err error) {
	w, retryAfter, err := l.enter(ctx, key, size)
	if retryAfter > 0 || err != nil {
		return retryAfter, err
	}
	if w != nil && !l.await(ctx, w) {
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		return LeastRetry, nil
	}
	began := time.Now()
	places := l.placesNow()
	defer func() { l.leave(time.Since(began), places, err == nil) }()
	return 0, request()
}

func (l *Limiter) placesNow() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places
}

// Waiting returns the length of the queue.
func (l *Limiter) Waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heavy.Len() + l.light.Len()
}

// enter takes a place, or returns a waiter for one, or refuses.
func (l *Limiter) enter(ctx context.Context, key Key, size int) (w *waiter, retryAfter time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	a := l.shares.asking(now, key, size)
	var queue *list.List
	switch {
	case l.underWay < int(l.places):
		l.underWay++
		a.admit(size)
		return nil, 0, nil
	case l.heavy.Len()+l.light.Len() >= mostWaiting && l.away(now):
		return nil, 0, ErrFull
	case l.shares.isLight(a, size) && l.hasRoom(now, &l.light, lightPart):
		queue = &l.light
	case l.hasRoom(now, &l.heavy, l.shares.claim(now, a)):
		queue = &l.heavy
	default:
		a.refuse(now)
		return nil, l.book(now), nil
	}
	a.admit(size)
	w = &waiter{came: now, queue: queue, turn: make(chan struct{})}
	if deadline, has := ctx.Deadline(); has {
		w.last = now.Add(deadline.Sub(now) * 3 / 4)
	}
	w.place = queue.PushBack(w)
	return w, 0, nil
}

func (l *Limiter) targets(n float64) time.Duration { return time.Duration(n * float64(l.target())) }

func (l *Limiter) away(now time.Time) bool { return now.Sub(l.answered) > l.targets(outageTargets) }

// hasRoom reports whether a queue is within a part of its size.
func (l *Limiter) hasRoom(now time.Time, queue *list.List, part float64) bool {
	first := queue.Front()
	if first == nil || l.away(now) || now.Sub(first.Value.(*waiter).came) < l.targets(burstTargets) {
		return true
	}
	if l.latency < l.target()/2 {
		part *= growth
	}
	return time.Duration(queue.Len())*l.each < l.targets(part*queueTargets)
}

// book gives a request the next free time for a retry. The rate of answers says little of a time that is further
// off than the refusals have lasted.
func (l *Limiter) book(now time.Time) (retryAfter time.Duration) {
	if l.booked.Before(now.Add(-LeastRetry)) {
		l.since = now
	}
	furthest := min(LeastRetry+now.Sub(l.since), MostRetry)
	retryAfter = min(when.Latest(l.booked, now).Sub(now)+l.each/overbooking, furthest)
	l.booked = now.Add(retryAfter)
	return max(retryAfter, LeastRetry)
}

// await reports whether the waiter has got a place.
func (l *Limiter) await(ctx context.Context, w *waiter) bool {
	select {
	case <-w.turn:
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	w.dequeue()
	if w.begun && ctx.Err() != nil {
		w.begun = false
		l.free()
	}
	return w.begun
}

func (w *waiter) dequeue() {
	if w.queue != nil {
		w.queue.Remove(w.place)
		w.queue = nil
		close(w.turn)
	}
}

// leave gives back a place, which was one of so many. A failure says nothing of the server's pace, unless it came late.
func (l *Limiter) leave(took time.Duration, places float64, answered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := answered && (l.places < firstPlaces || l.underWay >= int(l.places))
	switch target := l.target(); {
	case took > target:
		l.places = max(l.places-0.5, leastPlaces)
	case wanted && took < target/2:
		l.places++
	case wanted:
		l.places += 0.25
	}
	if answered {
		l.answered = time.Now()
		l.latency += (took - l.latency) / paceOver
		l.each += (time.Duration(float64(took)/places) - l.each) / paceOver
	}
	l.free()
}

// free passes a place on, with any that are new.
func (l *Limiter) free() {
	l.underWay--
	for l.underWay < int(l.places) && l.heavy.Len()+l.light.Len() > 0 {
		w := l.next()
		w.begun = w.last.IsZero() || time.Now().Before(w.last)
		if w.begun {
			l.underWay++
		}
		w.dequeue()
	}
}

// next returns the first of the light, if they have not had their part of the places, and otherwise the first of the heavy.
func (l *Limiter) next() *waiter {
	if l.heavy.Len() == 0 || l.light.Len() > 0 && float64(l.heavyInARow+1)*lightPart >= 1 {
		l.heavyInARow = 0
		return l.light.Front().Value.(*waiter)
	}
	l.heavyInARow++
	return l.heavy.Front().Value.(*waiter)
}
