package cloak

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/protocol/limits"
)

const (
	// drainWithin picks the level: the lowest that clears the backlog in this time.
	drainWithin = 3.0 // seconds
	// maxCatchUp bounds how far a late driver is hurried, so that waking from sleep is no burst.
	maxCatchUp = 100 * time.Millisecond
	earlySlots = 10 // may be brought forward after each view that loses a node
)

var constantRates = slices.Repeat(pace.Rates{1 / limits.ConstantInterval.Seconds()}, int(pace.Uploading+1))

// A Pacer draws a source's slots.
type Pacer struct {
	rand      *rand.Rand
	constant  bool
	fast      bool
	rates     pace.Rates
	quietSlot time.Duration // the mean gap of a session that dozes; zero if none may

	level       pace.Level
	stepDown    time.Time // zero while the level is needed
	next        time.Time
	early       int           // slots that may still be brought forward
	earlyWithin time.Duration // the time in which each then comes
	brought     bool          // the next slot is one of them

	favour   bool      // it last began to race for the service's sake, with no bytes of its own
	repaidAt time.Time // when all the slots that were spent so will have been earned again
}

func (p *Pacer) exponential(mean time.Duration) time.Duration {
	return time.Duration(p.rand.ExpFloat64() * float64(mean))
}

// draw picks the slot that follows the instant after.
func (p *Pacer) draw(after time.Time) {
	if p.constant {
		p.next = after.Add(limits.ConstantInterval)
	} else if p.brought {
		p.next = after.Add(p.meanGap()*2/3 + p.exponential(p.meanGap()))
		p.brought = false
	} else {
		p.next = after.Add(p.exponential(p.meanGap()))
	}
}

// useSlot uses up the slot that is due, and draws the next.
func (p *Pacer) useSlot(now time.Time) {
	if p.favour && p.level >= pace.Racing || p.level > p.top() {
		p.repaidAt = when.Latest(p.repaidAt, now).Add(limits.FavourEvery)
	}
	p.draw(when.Latest(p.next, now.Add(-maxCatchUp)))
}

// BringForward has a quiet source's next slot come within a round trip, and puts off the one after. Only a view that loses nodes allows that.
func (p *Pacer) BringForward(now time.Time) {
	if !p.constant && p.level == pace.Quiet && !p.brought && p.early > 0 {
		p.early--
		p.brought = true
		p.next = when.Earliest(p.next, now.Add(time.Duration(p.rand.Float64()*float64(p.earlyWithin))))
	}
}

func (p *Pacer) meanGap() time.Duration {
	if p.Dozing() {
		return p.quietSlot
	}
	return time.Duration(float64(time.Second) / p.rates[p.level])
}

// Level returns the level at which slots are now drawn, or would be but for dozing.
func (p *Pacer) Level() pace.Level { return max(p.level, pace.Quiet) }

// Dozes reports whether the network has idle sessions doze.
func (p *Pacer) Dozes() bool { return p.quietSlot > 0 }

// Dozing reports whether this one does now.
func (p *Pacer) Dozing() bool { return p.level == pace.Dozing }

// Rates returns how many messages a second can leave at each level, and the highest level that the source's user allows.
func (p *Pacer) Rates() (pace.Rates, pace.Level) {
	if p.constant {
		return constantRates, pace.Uploading
	}
	return p.rates, p.top()
}

// Replies returns how many replies a second two gateways pass to a source with this pacing, or zero for any number.
func (p *Pacer) Replies() int {
	switch {
	case p.constant:
		return int(2 * time.Second / limits.ConstantInterval)
	case p.fast:
		return 0
	}
	return 2 * pace.GentleReplies
}

// top returns the highest level that the source's user allows.
func (p *Pacer) top() pace.Level {
	if p.fast {
		return p.rates.Top()
	}
	return pace.Uploading
}

// rests reports whether a slot is to go unused.
func (p *Pacer) rests() bool { return p.constant && p.rand.Float64() < limits.RestShare }

// Pace takes the level least, or a higher one if that is too slow for a backlog of so many packets of the
// source's own bytes. It takes none above ceiling, nor any that the source's user does not allow.
func (p *Pacer) Pace(now time.Time, least pace.Level, backlog float64, ceiling pace.Level) {
	if p.constant {
		return
	}
	ceiling = min(ceiling, p.top())
	if ceiling == p.top() && p.repaidAt.Sub(now) < limits.Sprint*limits.FavourEvery {
		ceiling = min(ceiling+1, p.rates.Top())
	}
	if least >= pace.Racing && !p.fast {
		p.favour = backlog == 0
		if p.favour && p.repaidAt.Sub(now) > limits.FavourBurst*limits.FavourEvery {
			least = pace.Talking
		}
	}
	if p.level > ceiling {
		p.take(now, ceiling) // and there it lingers
	}
	needed := min(max(least, pace.Quiet), ceiling)
	if least == pace.Dozing && p.Dozes() && backlog == 0 {
		needed = pace.Dozing
	}
	for backlog > 0 && needed < ceiling && backlog > p.rates[needed]*drainWithin {
		needed++
	}
	if needed > pace.Racing && p.level > needed {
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
	case p.level > pace.Talking:
		needed = max(needed, pace.Talking)
	}
	if needed != p.level {
		p.take(now, needed)
	}
}

// take changes the level. The wait for a Poisson slot has no memory, so it can be drawn again at the new rate.
func (p *Pacer) take(now time.Time, level pace.Level) {
	p.level = level
	p.stepDown = time.Time{}
	p.brought = false
	p.draw(now)
}

func (p *Pacer) linger(now time.Time) {
	switch p.level {
	case pace.Quiet, pace.Talking:
		p.stepDown = now.Add(p.exponential(limits.LingerTalking))
	case pace.Racing:
		p.stepDown = now.Add(p.exponential(limits.LingerRacing))
	default:
		p.stepDown = now.Add(p.exponential(limits.LingerFaster))
	}
}
