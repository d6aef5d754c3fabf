// Package turnstile has new work wait for the work that a process has begun.
//
// Go runs goroutines in turn, however many there are. So in a process that takes on all that comes, each step of a commit
// waits behind all of it, and nothing is finished in time. A turnstile lets a few through, and then itself goes to the back of
// the scheduler's queue. With a processor to spare that takes microseconds. With none, the backlog waits here, where it
// costs nothing, and what has been given up by its turn is never begun.
//
// Work that sleeps takes no turn, and still has a stack. So a turnstile can also have so many places for work that is under way.
package turnstile

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// A Turnstile stands before one kind of work. Under overload the kinds get through in proportion to their widths.
type Turnstile struct {
	width  int
	places int // zero for any number

	mu      sync.Mutex
	inside  int           // see Occupy
	halted  bool          // every place is taken, so the next turn waits for one
	left    int           // how many may yet pass in this turn. While it is zero, a goroutine is in turn, or it has halted
	waiting []func() bool // each reports whether it has passed
}

// New returns a turnstile that lets width through in each turn.
func New(width int) *Turnstile { return &Turnstile{width: width, left: width} }

// NewWithPlaces is [New], for a turnstile that begins no turn while so many places are taken. See [Turnstile.Occupy].
func NewWithPlaces(width, places int) *Turnstile {
	return &Turnstile{width: width, places: places, left: width}
}

// Occupy takes a place, until [Turnstile.Vacate]. It never waits, so work that has come another way counts too.
func (t *Turnstile) Occupy() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inside++
}

// Vacate gives a place back.
func (t *Turnstile) Vacate() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inside--
	if t.halted && t.inside < t.places {
		t.halted = false
		go t.turn()
	}
}

// Start calls begin in its turn, which may be at once. Neither waits.
func (t *Turnstile) Start(begin func()) {
	passed := t.passOrQueue(func() bool {
		begin()
		return true
	})
	if passed {
		begin()
	}
}

// Wait returns nil in the caller's turn, or else ctx's error. A caller that has by then spent most of its time in waiting
// loses its turn. Otherwise a long queue would have each piece of work begun just before its deadline.
func (t *Turnstile) Wait(ctx context.Context) error {
	came := time.Now()
	turn := make(chan struct{})
	passed := t.passOrQueue(func() bool {
		deadline, has := ctx.Deadline()
		if ctx.Err() != nil || has && time.Until(deadline) < time.Since(came) {
			return false
		}
		close(turn)
		return true
	})
	if passed {
		return nil
	}
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Waiting returns the length of the queue.
func (t *Turnstile) Waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting)
}

func (t *Turnstile) passOrQueue(pass func() bool) (passed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left == 0 {
		t.waiting = append(t.waiting, pass)
		return false
	}
	t.left--
	if t.left == 0 {
		go t.turn()
	}
	return true
}

// turn returns once nobody waits, or every place is taken.
func (t *Turnstile) turn() {
	for {
		runtime.Gosched()
		if t.haltIfFull() {
			return
		}
		for left := t.width; left > 0; {
			pass := t.nextOrOpen(left)
			if pass == nil {
				return
			}
			if pass() {
				left--
			}
		}
	}
}

func (t *Turnstile) haltIfFull() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.halted = t.places > 0 && t.inside >= t.places
	return t.halted
}

// nextOrOpen takes the first off the queue. If there is none, it leaves the rest of the turn to those who come later.
func (t *Turnstile) nextOrOpen(left int) (pass func() bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.waiting = nil
		t.left = left
		return nil
	}
	pass = t.waiting[0]
	t.waiting[0] = nil
	t.waiting = t.waiting[1:]
	return pass
}
