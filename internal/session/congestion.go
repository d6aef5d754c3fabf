package session

import "time"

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
		if p.level == racing {
			c.usual = max(c.usual, lost) // slowing down has not helped, so the loss is not ours
		}
	}
	if congested {
		c.ceiling, c.raiseAt, c.slow = max(p.level-1, racing), now.Add(calmFor), 0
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
