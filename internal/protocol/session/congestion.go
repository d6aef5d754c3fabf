package session

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/pace"
)

// This file sets the ceiling on a source's rate, from gauge.go's readings. uplink.go sets another,
// for the source's own link. journal/congestion.md has the measurements.
//
// The ceiling is one of the network's public rates, the levels. It falls when the packets meet a queue,
// or lose far more than the view predicts. It rises by one level after a trial: a run of packets at
// the ceiling that met neither.

const (
	// An upload at the top rate tolerates so long a queue, and so small a share of the arrivals that
	// the view's loss predicts. Each level below tolerates more, so that the fastest give way first.
	topQueue  = 250 * time.Millisecond
	queueStep = 1.6
	topShare  = 0.82
	shareStep = 0.9
	// lossSample packets tell topShare from luck, by four standard deviations.
	lossSample = 256
	// listedError is how far too low the view's figure often is, since it moves seldom and in steps.
	listedError = 0.04

	// A level is tried for so many holds, by when its first packets have met every queue on the way.
	trialHolds = 2
	leastTrial = 500 * time.Millisecond
	// After congestion a trial is longer. It waits for a whole sample of loss, and on average a second more
	// for each regrowth packets a second of its rate. So fast sources gain rate no more quickly than slow
	// ones, and the shares even out.
	regrowth      = 16
	longestSample = 3 * time.Second // at the lowest rates a trial does not wait for a whole sample
	// While more is lost than the top rate tolerates, a higher one is unlikely to help. So for that time a
	// trial goes this many times as slowly.
	lossyTrial = 3
	// othersReact is how long the rest of a crowd may take to notice the same loss. A source that was first to
	// slow down must not answer for that time as well.
	othersReact = 3 * time.Second

	// longQueue stops an upload for as long as it lasts. Halving the rate would take too long to empty it.
	longQueue = 1200 * time.Millisecond
	// restartAfter is the time with no upload after which all that was learned is out of date.
	restartAfter = 30 * time.Second
)

// congestion is how fast the network lets a source send. Loss alone is no sign that it is full, since
// a third is normal. The sign is a queue, or else far more loss than the view lists.
type congestion struct {
	rand  *rand.Rand
	rates pace.Rates
	top   pace.Level // that the source's user allows

	ceiling  pace.Level
	wary     bool      // this upload has met congestion
	draining bool      // it pauses, so that a long queue can empty
	slowed   bool      // and it has yet to hear what came of slowing down
	beganAt  time.Time // when a packet first left at a rate for uploads
	usedAt   time.Time // and when one last did

	sent    uint64 // the number of the last packet
	oldNews uint64 // packets up to this one left before the last reaction had taken effect

	// The ceiling rises once a trial's last packet has arrived with no sign of congestion.
	trialLeft float64 // packets still to be sent at the ceiling; zero if no trial has begun
	trialEnd  uint64  // the number of the last; zero until it has left

	queue        time.Duration // by the last reading
	due, arrived int           // in the sample of loss so far
	sampleFrom   uint64        // the loss of packets up to this one is left out: see othersReact
	loss         float64       // as measured lately
	lossy        bool          // by the last sample
	measured     bool
}

// startingLevel is halfway up the rates for uploads. By default that is fast enough for a small
// document to be gone before any answer could come, and leaves a second's queue on a link of 2 Mbit/s.
func startingLevel(rates pace.Rates) pace.Level { return (uploading + rates.Top()) / 2 }

// restart forgets all that was learned.
func (c *congestion) restart(rates pace.Rates, top pace.Level) {
	*c = congestion{rand: c.rand, rates: rates, top: top, ceiling: min(startingLevel(rates), top)}
}

// outdated reports whether an upload has been over for so long that the next must start afresh.
func (c *congestion) outdated(now time.Time, hold time.Duration) bool {
	return !c.usedAt.IsZero() && now.Sub(c.usedAt) > when.Stretch(restartAfter, hold)
}

// limit returns the highest level allowed now.
func (c *congestion) limit() pace.Level {
	if c.draining {
		return racing
	}
	return c.ceiling
}

// send notes a packet that leaves at a level.
func (c *congestion) send(now time.Time, number uint64, level pace.Level, hold time.Duration) {
	c.sent = number
	if level >= c.limit() || level >= uploading {
		c.beganAt = cmp.Or(c.beganAt, now)
		c.usedAt = now
	}
	if c.draining || level != c.ceiling || c.trialEnd != 0 {
		return
	}
	if c.trialLeft == 0 {
		c.trialLeft = c.trialLength(hold)
	}
	if c.lossy {
		c.trialLeft -= 1.0 / lossyTrial
	} else {
		c.trialLeft--
	}
	if c.trialLeft <= 0 {
		c.trialEnd = number
	}
}

// trialLength draws how many packets are to be sent at the ceiling before it can rise.
func (c *congestion) trialLength(hold time.Duration) float64 {
	rate := c.rates[c.ceiling]
	seconds := max(trialHolds*hold, leastTrial).Seconds()
	if !c.wary {
		return math.Ceil(seconds * rate)
	}
	spread := 0.5 + c.rand.Float64() // or all who slowed down together would speed up together
	seconds += spread * rate / regrowth
	return seconds*rate + min(lossSample, longestSample.Seconds()*rate)
}

// observe takes a reading, and the loss that the view lists.
func (c *congestion) observe(r reading, listed float64) {
	before := c.queue
	c.queue = r.queue
	if c.usedAt.IsZero() {
		return // nothing but an upload is fast enough to be the cause
	}
	// A reading rests on one packet, which may have met one slow relay. So it takes two to show a queue.
	queue := min(r.queue, 2*before)
	below := float64(c.rates.Top() - c.ceiling)
	intolerable := queue.Seconds() > topQueue.Seconds()*math.Pow(queueStep, below)
	if queue > longQueue {
		if intolerable {
			c.slowDown()
		}
		c.draining = true
		c.oldNews = c.sent
		return
	}
	c.draining = false
	// A packet that left before the last slowing says nothing of whether that was enough.
	if r.number <= c.oldNews {
		return
	}
	c.slowed = false

	if r.number > c.sampleFrom {
		c.due += r.due
		c.arrived += r.arrived
	}
	switch {
	case intolerable:
		c.slowDown()
	case c.due >= lossSample && c.endSample(listed) < topShare*math.Pow(shareStep, below):
		c.slowDown()
	case c.trialEnd != 0 && r.number >= c.trialEnd && r.queue < topQueue/2:
		c.move(min(c.ceiling+1, c.top))
	}
}

// endSample returns the packets that arrived, as a share of those that the listed loss predicts.
func (c *congestion) endSample(listed float64) float64 {
	arriving := min(float64(c.arrived)/float64(c.due), 1)
	c.due = 0
	c.arrived = 0
	if !c.measured {
		c.loss = c.expectedLoss(listed)
		c.measured = true
	}
	c.loss += (1 - arriving - c.loss) / 3
	share := arriving / (1 - min(listed, maxLoss))
	c.lossy = share < topShare
	return share
}

// overdue notes that nothing has been answered since a time that is long past. In a network that is badly jammed
// no reading comes in time, and a small document would otherwise be repeated at its first rate. But an upload
// that began later has yet to be waited for.
func (c *congestion) overdue(since time.Time) {
	if !c.beganAt.IsZero() && !c.beganAt.After(since) {
		c.fall(2)
	}
}

// expectedLoss returns the loss to plan an upload's redundancy with.
func (c *congestion) expectedLoss(listed float64) float64 {
	if !c.measured {
		return listed + listedError
	}
	return max(listed, c.loss)
}

// slowDown answers a queue or a loss.
func (c *congestion) slowDown() {
	if !c.wary && c.ceiling > startingLevel(c.rates) {
		// It has been doubling its rate, like all who began with it. One step would not empty the queue.
		c.fall(2)
	} else {
		c.fall(1)
	}
}

// fall lowers the ceiling, once for all the signs of one spell of congestion.
func (c *congestion) fall(levels pace.Level) {
	if c.slowed {
		return
	}
	c.slowed = true
	c.move(max(c.ceiling-levels, racing))
	c.wary = true
	c.oldNews = c.sent
	c.sampleFrom = c.sent + uint64(othersReact.Seconds()*c.rates[c.ceiling])
	c.due = 0
	c.arrived = 0
}

func (c *congestion) move(ceiling pace.Level) {
	c.ceiling = ceiling
	c.trialLeft = 0
	c.trialEnd = 0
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
	shown      bool // by an answer that came late, and not by silence alone
}

// overdue reports whether an answer that takes so long has met a queue, or is lost.
func overdue(took, unloaded time.Duration) bool { return took > unloaded+unloaded/4+slack }

// observe takes how long an answer took, or has been awaited, beside how long it should.
func (j *jam) observe(now time.Time, took, unloaded time.Duration) {
	if now.Before(j.watchUntil) && overdue(took, unloaded) {
		j.roundTrip = max(j.roundTrip, took)
		j.until = now.Add(jamFor)
	}
}

// awaited is observe, for an answer that has not come. Silence may be loss, so alone it shows only a mild jam, and
// none if the intake has told of a loss.
func (j *jam) awaited(now time.Time, silence, unloaded time.Duration, lossy bool) {
	switch {
	case lossy:
		j.roundTrip = 0
	case j.shown:
		j.observe(now, silence, unloaded)
	default:
		j.observe(now, min(silence, unloaded*4/3+slack), unloaded)
	}
}

// answered is observe, for an answer that has come. A quick one shows that a silence was loss, or that a long queue is gone.
func (j *jam) answered(now time.Time, took, unloaded time.Duration) {
	if took < 2*unloaded && j.roundTrip > 4*unloaded {
		*j = jam{}
	}
	if !j.shown && !overdue(took, unloaded) {
		j.roundTrip = 0
	}
	j.observe(now, took, unloaded)
	j.shown = j.roundTrip > 0
}

func (j *jam) holds(now time.Time) bool {
	if !now.Before(j.until) {
		j.roundTrip = 0
	}
	return j.roundTrip > 0
}
