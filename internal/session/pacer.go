package session

import (
	"math/rand/v2"
	"time"
)

// The public levels at which a source sends, in packets a second.
const (
	quiet = iota
	talking
	busy
	throttled
	uploading
)

var levels = [...]float64{quiet: 0.1, talking: 2, busy: 8, throttled: 24, uploading: 80}

const (
	// ConstantInterval is the time between the slots of constant pacing. They are not Poisson: the
	// service would see a session's packets follow the clumps in one source's link.
	ConstantInterval = 250 * time.Millisecond
	// restShare of those slots go to cover, whatever there is to send. In a run of numbered packets
	// with no cover between them the service could average the holds away, and read the clock's phase.
	restShare = 1.0 / 3
	// drainWithin picks the level: the lowest that clears the backlog in this time.
	drainWithin = 3.0 // seconds
	// A level outlasts its need by an exponential time, so its end does not mark the last real packet.
	lingerTalking = 5 * time.Second
	lingerFaster  = 1500 * time.Millisecond
	// maxCatchUp bounds how far a late driver is hurried, so that waking from sleep is no burst.
	maxCatchUp = 100 * time.Millisecond
)

// A pacer draws a source's slots.
type pacer struct {
	rand     *rand.Rand
	constant bool

	level    int
	since    time.Time // when it took that level
	stepDown time.Time // zero while the level is needed
	next     time.Time
}

func (p *pacer) exponential(mean time.Duration) time.Duration {
	return time.Duration(p.rand.ExpFloat64() * float64(mean))
}

// draw picks the slot that follows the instant after.
func (p *pacer) draw(after time.Time) {
	if p.constant {
		p.next = after.Add(ConstantInterval)
	} else {
		p.next = after.Add(p.exponential(time.Duration(float64(time.Second) / levels[p.level])))
	}
}

// pass uses up the slot that is due.
func (p *pacer) pass(now time.Time) { p.draw(latest(p.next, now.Add(-maxCatchUp))) }

// rests reports whether a slot is to go unused.
func (p *pacer) rests() bool { return p.constant && p.rand.Float64() < restShare }

// pace follows a backlog of so many packets, at no level above ceiling.
func (p *pacer) pace(now time.Time, backlog float64, ceiling int) {
	if p.constant {
		return
	}
	needed := quiet
	for backlog > 0 && needed < ceiling && (needed == quiet || backlog > levels[needed]*drainWithin) {
		needed++
	}
	if needed > talking && p.level > needed && p.level <= ceiling {
		needed = p.level // a document's end goes as fast as its start
	}
	switch {
	case needed >= p.level || p.level > ceiling:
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
		// The wait for a Poisson slot has no memory, so it can be drawn again at the new rate.
		p.level, p.since, p.stepDown = needed, now, time.Time{}
		p.draw(now)
	}
}

func (p *pacer) linger(now time.Time) {
	if p.level == talking {
		p.stepDown = now.Add(p.exponential(lingerTalking))
	} else {
		p.stepDown = now.Add(p.exponential(lingerFaster))
	}
}

const (
	// sampleSize packets tell a change of lossMargin from luck, by four standard deviations.
	sampleSize = 256
	lossMargin = 0.12
	// calmFor is how long the ceiling stays down after a sign of congestion.
	calmFor = 15 * time.Second
)

// congestion lowers the ceiling on a source's rate when the network is truly congested. Loss
// alone is no sign of that: the sign is loss well above what the whole network had before, or
// queues that add more than the holds themselves to the round trip.
type congestion struct {
	ceiling int
	raiseAt time.Time
	usual   float64 // loss

	from    count // at the start of the sample; zero if there is none
	timed   uint64
	timedAt time.Time // when packet number timed was sent; zero if none is being timed
	slow    int       // round trips in a row that took too long
}

// sent notes a packet that the intake will answer.
func (c *congestion) sent(now time.Time, number uint64) {
	if c.timedAt.IsZero() {
		c.timed, c.timedAt = number, now
	}
}

// observe takes the intake's newest count. least is the round trip that the holds explain.
func (c *congestion) observe(now time.Time, p *pacer, to count, loss float64, least time.Duration) {
	// The count lags the highest number by the packets in flight, so it needs a steady rate.
	if p.level <= talking || now.Sub(p.since) < 2*least {
		c.from, c.timedAt, c.slow = count{}, time.Time{}, 0
		if c.ceiling == uploading {
			c.usual = loss
		}
		return
	}
	if !c.timedAt.IsZero() && to.highest >= c.timed {
		if c.slow++; now.Sub(c.timedAt) < 2*least+receiptEvery {
			c.slow = 0
		}
		c.timedAt = time.Time{}
	}
	congested := c.slow >= 3
	if c.from.highest == 0 || to.arrived < c.from.arrived || to.highest < c.from.highest {
		c.from = to
	} else if sent := to.highest - c.from.highest; sent >= sampleSize {
		lost := 1 - float64(to.arrived-c.from.arrived)/float64(sent)
		congested = congested || lost > c.usual+lossMargin
		c.from = to
		if p.level == busy {
			c.usual = max(c.usual, lost) // slowing down has not helped, so the loss is not ours
		}
	}
	if congested {
		c.ceiling, c.raiseAt, c.slow = max(p.level-1, busy), now.Add(calmFor), 0
	}
}

// limit returns the highest level allowed now.
func (c *congestion) limit(now time.Time) int {
	if c.ceiling < uploading && !now.Before(c.raiseAt) {
		c.ceiling, c.raiseAt = c.ceiling+1, now.Add(calmFor)
	}
	return c.ceiling
}

const (
	// jamWithin is how long a new session looks out for a jam, and jamFor how long one sign lasts.
	jamWithin = time.Minute
	jamFor    = 25 * time.Second
)

// A jam is congestion that a session meets as it opens. Openings come in crowds, and each is the
// work of many messages, so a crowd that all tried again would keep itself out. In a jam a source
// expects slow answers, does not linger, and puts off filling most of its stock.
type jam struct {
	watchUntil time.Time     // zero for a session that was resumed
	roundTrip  time.Duration // zero if there is no jam
	until      time.Time
}

// observe takes how long an answer took, or has been awaited, beside how long it should.
func (j *jam) observe(now time.Time, took, unloaded time.Duration) {
	if now.Before(j.watchUntil) && took > unloaded+unloaded/4+slack {
		j.roundTrip, j.until = max(j.roundTrip, took), now.Add(jamFor)
	}
}

func (j *jam) holds(now time.Time) bool {
	if !now.Before(j.until) {
		j.roundTrip = 0
	}
	return j.roundTrip > 0
}
