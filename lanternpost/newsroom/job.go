package newsroom

import (
	"context"
	"math/rand/v2"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/stack"
)

const (
	// maxSettling is the most sessions that one node settles at once. Without it,
	// a crowd of sources piles calls on a cluster just when it is slow. Each takes about four commits,
	// so this keeps up with the hellos that a strained node reads until a commit takes 2 s.
	maxSettling = 1024
	// maxMoving is the most whose documents it moves at once, each with a load or two in memory.
	maxMoving = 32
	// maxReceipting is the most that also wait for the log, which takes them about a second.
	maxReceipting = 4096
	// maxChores is the most chores that it tries at once, each with a few parts in memory.
	maxChores = 32
	// maxFetching is the most returns that it reads the archive for at once, each with a segment in memory.
	maxFetching = 128
	// A failing job is tried again after a pause that doubles between these.
	minRetry = 50 * time.Millisecond
	maxRetry = 10 * time.Second
)

// A job is slow work for one box, or for a returning session.
type job struct {
	kind jobKind
	id   wick.SessionID
	// session has the streams that the job works on. Each time a node takes a session over is another value.
	session *wick.Session
}

type jobKind uint8

const (
	settlingJob jobKind = iota
	returningJob
	movingJob
	fetchingJob
	feedingJob
)

// start has fn run until it succeeds, holding one of the permits while it does. A
// job that is already running runs once more, since new work may have come.
func (n *Newsroom) start(j job, permits chan struct{}, fn func(context.Context) error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, running := n.jobs[j]; running || n.ctx.Err() != nil {
		n.jobs[j] = running
		return
	}
	n.jobs[j] = false
	n.working.Go(func() {
		stack.Grow()
		select {
		case <-n.started:
		case <-n.ctx.Done():
			return
		}
		n.persist(permits, fn)
		for n.again(j) {
			n.persist(permits, fn)
		}
	})
}

func (n *Newsroom) persist(permits chan struct{}, fn func(context.Context) error) {
	for pause := minRetry; ; pause = min(2*pause, maxRetry) {
		select {
		case permits <- struct{}{}:
		case <-n.ctx.Done():
			return
		}
		err := fn(n.ctx)
		<-permits
		if err == nil || sleep(n.ctx, pause/2+rand.N(pause/2)) != nil {
			return
		}
		if pause == maxRetry && err != errUnsure {
			n.complain(err)
		}
	}
}

func (n *Newsroom) complain(err error) {
	n.complaints.Do(func() { n.cfg.Log.Warn("a job keeps failing, and will be tried again", "err", err) })
}

func (n *Newsroom) again(j job) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.jobs[j] || n.ctx.Err() != nil {
		delete(n.jobs, j)
		return false
	}
	n.jobs[j] = false
	return true
}

// isMoving reports whether a box's mover is on a trip. Whatever it sets out with later is not deleted.
// One that waits to try again does not count, since it may be waiting for the room that a removal would make.
func (n *Newsroom) isMoving(box wick.SessionID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.movers[box] > 0
}

func (n *Newsroom) countMover(box wick.SessionID, change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.movers[box] += change
	if n.movers[box] == 0 {
		delete(n.movers, box)
	}
}
