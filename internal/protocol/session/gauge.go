package session

import (
	"slices"
	"time"
)

// This file measures the queues and the loss on a source's way to the intake. congestion.go acts on them.
//
// The holds reorder packets by seconds, which would drown both figures. But the source chose each
// packet's holds, so it knows when the packet was due, and can take them out exactly.

const (
	// maxUnderWay is some 25 s at the fastest default rate.
	maxUnderWay = 1 << 14
	// underWayFor is longer than any queue that a source waits out.
	underWayFor = time.Minute
	// baseFor is the least time for which the quickest crossing is remembered. It must be forgotten
	// in the end, since clocks drift, and the session may move to a node with another clock.
	baseFor = time.Minute
)

// A Departure is what the source's port did with a packet.
type Departure struct {
	Number uint64 // see [Source.LastNumber]
	At     time.Time
	Holds  time.Duration // at all the relays together
}

// due returns when the packet would reach the intake if links took no time.
func (d Departure) due() time.Time { return d.At.Add(d.Holds) }

// A gauge turns the intake's counts into readings.
type gauge struct {
	underWay []Departure // by number: those that were not yet due at the last count
	last     count

	// The quickest crossing is taken to have met no queue. Crossings include the difference between
	// the two ends' clocks, so that they mean nothing alone.
	quickest, quickestBefore time.Duration // since baseSince, and in the spell before
	baseSince                time.Time
}

// A reading is what one count shows.
type reading struct {
	number uint64        // of the packet that it rests on
	queue  time.Duration // how much longer than the quickest that packet took, its holds apart
	// Since the last reading, so many packets were due, and so many arrived.
	due, arrived int
}

func (g *gauge) departed(d Departure) {
	for len(g.underWay) >= maxUnderWay || len(g.underWay) > 0 && d.At.Sub(g.underWay[0].At) > underWayFor {
		g.underWay = g.underWay[1:]
		g.last = count{} // it may have arrived, so the next count cannot be compared with the last
	}
	g.underWay = append(g.underWay, d)
}

// read takes the intake's newest count, and reports whether it shows anything new.
func (g *gauge) read(now time.Time, c count) (reading, bool) {
	at := slices.IndexFunc(g.underWay, func(d Departure) bool { return d.Number == c.highest })
	if at < 0 {
		return reading{}, false
	}
	due := g.underWay[at].due()
	crossing := time.UnixMilli(int64(c.clock)).Sub(due)
	r := reading{number: c.highest, queue: crossing - g.base(now, crossing)}
	if r.queue > now.Sub(due) {
		// The answer came sooner than that, so a clock has jumped.
		g.baseSince = time.Time{}
		r.queue = 0
	}

	// Packets that were due earlier than that one have met the same queues, so they are in or lost.
	before := len(g.underWay)
	g.underWay = slices.DeleteFunc(g.underWay, func(d Departure) bool { return !d.due().After(due) })
	if g.last.highest > 0 && c.arrived >= g.last.arrived { // a new owner may have forgotten some
		r.due = before - len(g.underWay)
		r.arrived = int(min(c.arrived-g.last.arrived, maxUnderWay))
	}
	if len(g.underWay) == 0 {
		g.underWay = nil // a quiet session keeps nothing of an upload
	}
	g.last = c
	return r, true
}

// base notes a crossing, and returns the quickest of late.
func (g *gauge) base(now time.Time, crossing time.Duration) time.Duration {
	age := now.Sub(g.baseSince)
	if age > 2*baseFor {
		g.quickest = crossing
	}
	if age > baseFor {
		g.quickestBefore = g.quickest
		g.quickest = crossing
		g.baseSince = now
	}
	g.quickest = min(g.quickest, crossing)
	return min(g.quickest, g.quickestBefore)
}

// LastNumber returns the number of the last packet that [Source.Fill] made under the session's keys.
func (s *Source) LastNumber() uint64 { return s.sent }

// Departed says how a packet left. Without it, uploads stay at the rate at which they start.
func (s *Source) Departed(d Departure) {
	if d.Number > s.departed { // a hello has no number of its own
		s.departed = d.Number
		s.gauge.departed(d)
	}
}
