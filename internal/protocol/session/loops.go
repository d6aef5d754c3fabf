package session

// This file is how an intake node measures the loss from its loops. The view's figure is a mean over minutes, and
// stands still while the authorities have no majority.

import "math"

const (
	// A loop is late once a round trip has passed, which is twice its mean time.
	lateAfter = beatsPerTrip
	// A loss counts once it has shown in so many round trips running. A fault that a view is about to explain does not last so long.
	lossyTrips = 3
	// A round trip shows a loss if under lossyBelow as many loops come back as the view predicts.
	lossyBelow = 0.8
	// A beat has manyLoops while a loss is suspected, and otherwise one.
	manyLoops = 8
	// If more than one loop in lateShare is late, there is a queue.
	lateShare = 4
)

// A loopCount is what became of the loops that left in some beats.
type loopCount struct{ sent, back, late int }

func (c loopCount) plus(other loopCount) loopCount {
	return loopCount{c.sent + other.sent, c.back + other.back, c.late + other.late}
}

// short reports whether some loops came back, but clearly fewer than the listed loss explains. If none did, that is
// an outage, in which more copies would only empty the stocks.
func (c loopCount) short(listed float64) bool {
	return c.back > 0 && float64(c.back) < lossyBelow*passing(listed, 3)*float64(c.sent)
}

// passing returns the share of packets that get through so many of a crossing's four hops.
func passing(loss, hops float64) float64 { return math.Pow(1-loss, hops/4) }

// A lossMeter counts the loops of the last few round trips, by the beat in which they left.
type lossMeter struct {
	beat   uint32
	counts [lateAfter + lossyTrips*beatsPerTrip]loopCount // by age
}

func (m *lossMeter) advance() {
	m.beat++
	copy(m.counts[1:], m.counts[:])
	m.counts[0] = loopCount{}
}

func (m *lossMeter) back(beat uint32) {
	age := m.beat - beat
	if age >= uint32(len(m.counts)) {
		return
	}
	m.counts[age].back++
	if age >= lateAfter {
		m.counts[age].late++
	}
}

// trip sums one round trip's loops, of those that are due. Number 0 is the latest.
func (m *lossMeter) trip(n int) (sum loopCount) {
	for _, c := range m.counts[lateAfter+n*beatsPerTrip:][:beatsPerTrip] {
		sum = sum.plus(c)
	}
	return sum
}

// suspects reports whether more loops are worth sending.
func (m *lossMeter) suspects(listed float64) bool {
	latest := m.trip(0)
	return latest.short(listed) || latest.plus(m.trip(1)).short(listed)
}

// loss returns a crossing's loss, or zero unless it is clearly above the listed one. Loss beside a queue is an
// overload, which more copies would only make worse.
func (m *lossMeter) loss(listed float64) float64 {
	var all loopCount
	for n := range lossyTrips {
		trip := m.trip(n)
		if !trip.short(listed) {
			return 0
		}
		all = all.plus(trip)
	}
	if all.sent < manyLoops*beatsPerTrip || all.late*lateShare > all.back {
		return 0
	}
	// No loop crosses a gateway, so that hop is taken to be as the view says.
	return min(1-float64(all.back)/float64(all.sent)*passing(listed, 1), maxLoss)
}
