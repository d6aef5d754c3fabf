package session

import (
	"math"
	"time"

	"example.org/wick/internal/stream"
)

// The chance that a round leaves something short. journal/redundancy.md has the measurements.
const (
	// missUrgent looks needlessly small, but copies also race: the reply waits only for the
	// fastest that arrives.
	missUrgent = 0.0014
	// missSourceUrgent is smaller because a source's copies leave one after another, and cost no blocks.
	missSourceUrgent = 0.0005
	// missAid is smallest: after a general outage, hundreds of messages wait on as many sources' first aid.
	missAid  = 0.0002
	missLast = 0.02
	// missUpload is for each of the many pieces that are sent within one repair's time of the end.
	missUpload = 0.002
	missNote   = 0.03
	// missReceipt is large because nobody is kept waiting by a lost receipt, only by a run of them.
	missReceipt = 0.1
	// missSteady is large because a repair costs nothing while there is more to send meanwhile.
	missSteady = 0.2

	// repairTrips is how many round trips pass from a piece's first round until its repair has arrived.
	repairTrips = 3

	// minCopies is the fewest packets that carry anything, however clean the network.
	minCopies = 2
	// maxLoss keeps the arithmetic finite.
	maxLoss = 0.85
	// crowdLoss is 12% at each hop: see sure.
	crowdLoss = 0.4
	// slack is what an answer may spend waiting for a slot, or for other answers to join it.
	slack = time.Second
)

// packets returns how many to send so that need of them arrive, but for a chance of miss. It is
// fractional, so that the cost follows the loss smoothly.
func packets(need int, loss, miss float64) float64 {
	loss = min(loss, maxLoss)
	// short is the chance that fewer than need of n arrive; next, that the need-th is number n+1.
	all := math.Pow(1-loss, float64(need))
	n := need
	short := 1 - all
	next := float64(need) * loss * all
	before := 1.0
	for ; short > miss; n++ {
		before = short
		short -= next
		next *= float64(n+1) / float64(n+2-need) * loss
	}
	if n == need {
		return float64(max(need, minCopies))
	}
	over := math.Log(miss/max(short, 1e-12)) / math.Log(before/max(short, 1e-12))
	return max(float64(n)-over, float64(need), minCopies)
}

// sure returns how many packets it takes for one to arrive, but for a chance of miss. It is for
// what whole crowds send at once, such as openings and first aid. The loss may be that crowd's own
// doing, so beyond crowdLoss it is not made up for: more packets would only add to it.
func sure(loss, miss float64) int { return int(math.Ceil(packets(1, min(loss, crowdLoss), miss))) }

func missFor(importance stream.Importance, urgent float64) float64 {
	return [...]float64{stream.Urgent: urgent, stream.Again: urgent, stream.Last: missLast, stream.Steady: missSteady, stream.Note: missNote}[importance]
}

// patience decides when to try again. It is the part of a [stream.Policy] that both ends share.
type patience struct {
	loss      float64
	roundTrip time.Duration
	heard     time.Time
	longest   time.Duration
}

// Retry waits longer for what was well protected, since then a late answer is likelier than a
// loss. It also waits as long again as the other end has been silent, which doubles the wait each
// round, and which any word from the other end undoes at once.
func (p patience) Retry(first, last time.Time, copies float64) time.Time {
	wait := p.roundTrip*5/4 + slack
	if math.Pow(p.loss, copies) < missLast {
		wait = p.roundTrip*3/2 + slack
	}
	silence := last.Sub(latest(first, p.heard))
	backOff := min(silence, p.longest)
	return last.Add(max(wait, backOff))
}

// sourcePolicy spends slots, which are cheap: most would be cover otherwise.
type sourcePolicy struct {
	patience
	bulkLoss   float64 // the view's figure, or what an upload has measured if that is more
	repairSpan float64 // see [stream.Policy]
}

func (p sourcePolicy) RepairSpan() float64 { return p.repairSpan }

func (p sourcePolicy) Packets(importance stream.Importance, need int) (must, want float64) {
	loss := p.loss
	miss := missFor(importance, missSourceUrgent)
	if importance == stream.Last {
		miss = missUpload
	}
	if importance == stream.Last || importance == stream.Steady {
		loss = p.bulkLoss
	}
	n := packets(need, loss, miss)
	return n, n
}

const (
	// stockShare keeps a burst from emptying the stock before a supply can arrive: no message
	// takes more than one part in this many at once. The rest follows if blocks do.
	stockShare = 4
	// floorShare is the part of the capacity that is kept for messages not yet sent at all.
	floorShare = 8
	// trickleShare sets the pace of the packets that a message can wait for: a pair for each such
	// part of a hold.
	trickleShare = 3
	// lateness makes up for their being late.
	lateness = 1.1
)

// intakePolicy spends blocks, which are scarce.
type intakePolicy struct {
	patience
	fixed int     // blocks for each reply, or zero
	stock float64 // the worth of the blocks in hand
	rapid bool    // see cadence
}

// RepairSpan is one piece, since blocks are too scarce to protect more than the last.
func (intakePolicy) RepairSpan() float64 { return stream.MaxNeed }

func (p intakePolicy) Packets(importance stream.Importance, need int) (must, want float64) {
	if p.fixed > 0 {
		return float64(p.fixed * need), float64(p.fixed * need)
	}
	copies := packets(need, p.loss, missFor(importance, missUrgent))
	switch {
	case importance == stream.Again: // no repair is weaker than the round before it
		return copies, copies
	case p.stock == 0: // it has to wait for a supply, and is then late enough
		return copies, copies
	case p.rapid && need == 1 && copies > minCopies:
		return minCopies, copies * lateness
	}
	affordable := p.stock / stockShare            // a burst must not empty the stock
	least := min(copies, float64(minCopies*need)) // but nothing travels alone
	atOnce := min(copies, affordable)
	return max(atOnce, least), copies
}

// A cadence follows the gaps between a session's messages. While they are shorter than a hold, one
// message's packets arrive in time to mend the last one, so a steady trickle protects them all
// for about half the blocks of a volley for each.
type cadence struct {
	last time.Time
	gap  time.Duration // zero if the last message began a burst
}

// next returns the recent gap if a message were written now, or zero if it would begin a burst.
func (c *cadence) next(now time.Time, hold time.Duration) time.Duration {
	switch since := now.Sub(c.last); {
	case since > 4*hold:
		return 0
	case c.gap == 0:
		return (since + hold) / 2
	default:
		return c.gap + (since-c.gap)/3
	}
}

func (c *cadence) rapid(now time.Time, hold time.Duration) bool {
	gap := c.next(now, hold)
	return gap > 0 && gap < hold
}

func (c *cadence) note(now time.Time, hold time.Duration) {
	c.gap = c.next(now, hold)
	c.last = now
}
