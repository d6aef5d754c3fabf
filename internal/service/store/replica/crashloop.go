package replica

import "time"

// Each admission begins a new term, which holds every write up for a moment. So a node that keeps failing is admitted less and less often.
const (
	// A node that asks again within shortRun has failed soon after its start.
	shortRun = 10 * time.Second
	// After freeAdmissions in a row it waits for leastAdmitPause, and then twice as long each time.
	freeAdmissions  = 4
	leastAdmitPause = 2 * time.Second
	mostAdmitPause  = 30 * time.Second
)

// A crashLoop is one address's admissions in close succession.
type crashLoop struct {
	count int
	last  time.Time
	pause time.Duration
}

// wait returns how long the next must wait, if that is above zero.
func (c crashLoop) wait(now time.Time) time.Duration { return c.last.Add(c.pause).Sub(now) }

// add counts an admission.
func (c crashLoop) add(now time.Time) crashLoop {
	if c.wait(now) < -shortRun {
		c = crashLoop{}
	}
	c.count++
	c.last = now
	if c.count >= freeAdmissions {
		c.pause = min(max(2*c.pause, leastAdmitPause), mostAdmitPause)
	}
	return c
}
