package session

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/network/pace"
)

// The levels that the rest of this package names.
const (
	quiet     = pace.Quiet
	talking   = pace.Talking
	racing    = pace.Racing
	uploading = pace.Uploading
)

const (
	// ConstantInterval is the time between the slots of constant pacing. They are evenly spaced. Random slots
	// come in clumps, which a watcher of the link and the service would both see, and could match.
	ConstantInterval = 250 * time.Millisecond
	// restShare of those slots go to cover, whatever there is to send. Otherwise a packet's number would tell
	// the service which slot it left in. By averaging over many it could then find when the source's clock
	// ticks, which a watcher of the link also sees.
	restShare = 1.0 / 3
	// drainWithin picks the level: the lowest that clears the backlog in this time.
	drainWithin = 3.0 // seconds
	// A level outlasts its need by an exponential time, so its end does not mark the last real packet.
	lingerTalking = 5 * time.Second
	lingerRacing  = 250 * time.Millisecond // and then it lingers at the talking rate too
	lingerFaster  = 1500 * time.Millisecond
	// maxCatchUp bounds how far a late driver is hurried, so that waking from sleep is no burst.
	maxCatchUp = 100 * time.Millisecond

	// A service can make a source race, by saying that it has no blocks. Unless the source is fast, that
	// may take favourBurst slots, and then one in each favourEvery: too few for pings to find on its uplink.
	favourBurst = 96
	favourEvery = time.Second
	// sprint of those slots may instead go one level above the top, so that a small document is gone in a second.
	sprint = 64
)

// A pacer draws a source's slots.
type pacer struct {
	rand     *rand.Rand
	constant bool
	fast     bool
	rates    pace.Rates

	level    pace.Level
	stepDown time.Time // zero while the level is needed
	next     time.Time

	favour   bool      // it last began to race for the service's sake, with no bytes of its own
	repaidAt time.Time // when all the slots that were spent so will have been earned again
}

func (p *pacer) exponential(mean time.Duration) time.Duration {
	return time.Duration(p.rand.ExpFloat64() * float64(mean))
}

// draw picks the slot that follows the instant after.
func (p *pacer) draw(after time.Time) {
	if p.constant {
		p.next = after.Add(ConstantInterval)
	} else {
		p.next = after.Add(p.exponential(time.Duration(float64(time.Second) / p.rates[p.level])))
	}
}

// useSlot uses up the slot that is due, and draws the next.
func (p *pacer) useSlot(now time.Time) {
	if p.favour && p.level >= racing || p.level > p.top() {
		p.repaidAt = latest(p.repaidAt, now).Add(favourEvery)
	}
	p.draw(latest(p.next, now.Add(-maxCatchUp)))
}

// headStart returns the ceiling for now, given the one that the network and the uplink allow.
func (p *pacer) headStart(now time.Time, ceiling pace.Level) pace.Level {
	if ceiling == p.top() && p.repaidAt.Sub(now) < sprint*favourEvery {
		return min(ceiling+1, p.rates.Top())
	}
	return ceiling
}

// ration returns the level to take for one that is needed, given whether the source's own bytes need it.
func (p *pacer) ration(now time.Time, needed pace.Level, own bool) pace.Level {
	if p.fast || needed < racing {
		return needed
	}
	p.favour = !own
	if p.favour && p.repaidAt.Sub(now) > favourBurst*favourEvery {
		return talking
	}
	return needed
}

// top returns the highest level that the source's user allows.
func (p *pacer) top() pace.Level {
	if p.fast {
		return p.rates.Top()
	}
	return uploading
}

// rests reports whether a slot is to go unused.
func (p *pacer) rests() bool { return p.constant && p.rand.Float64() < restShare }

// pace takes the level least, or a higher one if that is too slow for a backlog of so many
// packets, but none above ceiling.
func (p *pacer) pace(now time.Time, least pace.Level, backlog float64, ceiling pace.Level) {
	if p.constant {
		return
	}
	if p.level > ceiling {
		p.take(now, ceiling) // and there it lingers
	}
	needed := min(least, ceiling)
	for needed < ceiling && backlog > p.rates[needed]*drainWithin {
		needed++
	}
	if needed > racing && p.level > needed {
		needed = p.level // a document's end goes as fast as its start
	}
	// The level rises at once. It falls only after lingering, and from above the talking rate only as far as
	// that.
	switch {
	case needed >= p.level:
		p.stepDown = time.Time{}
	case p.stepDown.IsZero():
		p.linger(now)
		return
	case now.Before(p.stepDown):
		return
	case p.level > talking:
		needed = max(needed, talking)
		p.stepDown = time.Time{}
	}
	if needed != p.level {
		p.take(now, needed)
	}
}

// take changes the level. The wait for a Poisson slot has no memory, so it can be drawn again at the new rate.
func (p *pacer) take(now time.Time, level pace.Level) {
	p.level = level
	p.stepDown = time.Time{}
	p.draw(now)
}

func (p *pacer) linger(now time.Time) {
	switch p.level {
	case talking:
		p.stepDown = now.Add(p.exponential(lingerTalking))
	case racing:
		p.stepDown = now.Add(p.exponential(lingerRacing))
	default:
		p.stepDown = now.Add(p.exponential(lingerFaster))
	}
}

// SetRates takes the network's rates, unless they are more than a network may ask.
func (s *Source) SetRates(rates pace.Rates) {
	if slices.Equal(rates, s.pacer.rates) || rates.Check() != nil {
		return
	}
	s.pacer.rates = rates
	s.pacer.level = min(s.pacer.level, rates.Top())
	s.restartCeilings()
}
