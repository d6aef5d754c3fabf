package newsroom

import (
	"context"
	"math/rand/v2"
	"time"

	"example.org/wick"
)

const (
	// maxSettling is the most sessions that one node settles at once. Without it,
	// a crowd of sources piles calls on a cluster just when it is slow.
	maxSettling = 128
	// maxMoving is the most whose documents it moves at once, each with a load or two in memory.
	maxMoving = 32
	// maxChores is the most chores that it tries at once, each with a few parts in memory.
	maxChores = 32
	// maxFetching is the most returns that it reads the archive for at once, each with a segment in memory.
	maxFetching = 128
	// A failing job is tried again after a pause that doubles between these.
	minRetry = 50 * time.Millisecond
	maxRetry = 10 * time.Second
)

// A job is slow work for one session: settling a stage, or moving its documents.
// One that has both a session and a mover fetches history for a return.
type job struct {
	session wick.SessionID
	stage   stage
	voiding bool          // a codename may be voided just as the stage's other job ends
	hail    int64         // and a hail answered just as the job that sent it does
	segment Part          // or it reads this, for a retry
	mover   *wick.Session // each time a node takes a session over is another value
}

// start has fn run until it succeeds, holding one of the permits while it does. A
// mover that is already running runs once more, since new work may have come.
func (n *Newsroom) start(j job, permits chan struct{}, fn func(context.Context) error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, running := n.jobs[j]; running || n.ctx.Err() != nil {
		n.jobs[j] = j.mover != nil
		return
	}
	n.jobs[j] = false
	n.countMover(j, 1)
	n.working.Go(func() {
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
		n.countMover(j, -1)
		return false
	}
	n.jobs[j] = false
	return true
}

// isMoving reports whether a session's mover is at work. Whatever it sets out with later is not deleted.
func (n *Newsroom) isMoving(session wick.SessionID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.movers[session] > 0
}

// countMover spares isMoving a search of the jobs. The caller holds n.mu.
func (n *Newsroom) countMover(j job, change int) {
	if j.mover == nil {
		return
	}
	session := j.mover.ID()
	n.movers[session] += change
	if n.movers[session] == 0 {
		delete(n.movers, session)
	}
}
