package health

import (
	"slices"
	"time"
)

// Every commit goes to the leader, on to a majority, and back. So among nodes that are equally well, the most central leads.
const (
	// tripsKept are the latest calls to a node, of which the quickest gives the distance. The rest is load.
	tripsKept = 50
	// farFrom is a longer round trip than any within one city.
	farFrom = 10 * time.Millisecond
	// A node is more central only if it saves leastGain, and a gainShare'th of a commit's time. So noise moves nothing.
	leastGain = 10 * time.Millisecond
	gainShare = 10
	// A node offers to lead once all have been linked for settleFor, in which one that was away has caught up.
	settleFor = 15 * time.Second
	// offersWithin is how long the leader waits for an offer to be bettered or taken back. That of a node which has gone lapses sooner.
	offersWithin = CallTimeout + time.Second
	// A node that has been unfit to lead waits for unfitFor, so that a disk which is slow now and then does not keep moving the lead.
	unfitFor = 2 * time.Minute
)

// Timed takes the time in which a node has answered a call.
func (m *Machine) Timed(address string, roundTrip time.Duration) {
	if p := m.peers.at(address); p != nil {
		p.trips = append(p.trips[max(0, len(p.trips)+1-tripsKept):], roundTrip)
	}
}

// Distant reports whether some other node is far away.
func (m *Machine) Distant() bool {
	return slices.ContainsFunc(m.peers.all, func(p *peer) bool { return len(p.trips) == tripsKept && slices.Min(p.trips) >= farFrom })
}

// A distance is a node's offer to lead.
type distance struct {
	// farthest is what the network would add to the farthest node's commits. It is zero while the node makes no offer.
	farthest time.Duration
	wait     int // ticks
}

// tick takes whether the node waits for processors. Its round trips then show its load, and not where it is.
func (d *distance) tick(ps *peers, unfit, busy bool) {
	var trips []time.Duration
	for _, p := range ps.all {
		if p.tells() && p.answered > 0 && len(p.trips) > 0 {
			trips = append(trips, slices.Min(p.trips))
		}
	}
	d.farthest = 0
	switch {
	case unfit:
		d.wait = ticks(unfitFor)
	case busy || len(trips) == 0 || len(trips) < len(ps.all):
		d.wait = max(d.wait-1, ticks(settleFor))
	case d.wait > 0:
		d.wait--
	default:
		slices.Sort(trips)
		d.farthest = trips[ps.majority()-2] + slices.Max(trips)
	}
}

// moreCentral returns the most central node that offers to lead, if that is clearly better than this one.
func (m *Machine) moreCentral() (address string) {
	own := m.distance.farthest
	least := own - max(leastGain, own/gainShare)
	for _, v := range m.peers.vitals() {
		if v.Farthest > 0 && v.Farthest < least {
			least = v.Farthest
			address = v.Address
		}
	}
	return address
}
