package intake

import (
	"time"

	"example.org/wick"
	"example.org/wick/internal/driver"
	"example.org/wick/internal/session"
)

// A Standing is how good a session's claim to its seat is. It matters only when every seat is taken
// and a source is waiting for one. A session that makes way is aborted, and its records stay.
type Standing uint32

const (
	// Firm never makes way. It is the standing of a session that has not been given another.
	Firm Standing = iota
	// Idle has begun nothing. It makes way for anyone once it has had time to begin: half a minute,
	// or more on a network with long holds.
	Idle
	// Stranger has begun, and the service has no reason yet to trust it. It makes way for anyone once
	// it has been silent for 7.5 minutes, and even before that for a source that is
	// [wick.Config.Returning].
	Stranger
	// Known makes way only once it has been silent for that long, and after every Stranger that has.
	Known
)

// SetStanding is for a [Config.Handle]. The standing is not saved, so set it in every step. It
// takes effect at once, even if the step then fails.
func SetStanding(tx *wick.Tx, standing Standing) {
	r := residentOf(tx)
	if !r.isTomb() && r.machine.Cause() == session.Running && (*driver.Tx)(tx).Stopped() == nil {
		r.setStanding(time.Now(), min(standing, Known))
	}
}

func residentOf(tx *wick.Tx) *resident { return (*driver.Tx)(tx).Session().End().(*resident) }

// A claim is what decides whether a session makes way. It is replaced whole, so that it can be read
// without the session's lock.
type claim struct {
	standing Standing
	since    time.Time // when it got that standing here
	heard    time.Time // when its source was last heard, or if later, since
}

func (r *resident) setStanding(now time.Time, standing Standing) {
	was := Firm
	if c := r.claim.Load(); c != nil {
		was = c.standing
	}
	if standing == was {
		return
	}
	r.claim.Store(&claim{standing: standing, since: now, heard: now})
	counts := &r.shard.node.door.standings
	counts[was].Add(-1)
	counts[standing].Add(1)
}

// noteHeard keeps the claim's time of hearing right to within a second.
func (r *resident) noteHeard(heard time.Time) {
	c := r.claim.Load()
	if c != nil && heard.Sub(c.heard) >= time.Second {
		r.claim.Store(&claim{standing: c.standing, since: c.since, heard: heard})
	}
}
