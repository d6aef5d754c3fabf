package supply

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/when"
)

// Conditions are what the session knows that bears on the supply.
type Conditions struct {
	RoundTrip time.Duration
	// Talking says that the session is in conversation.
	Talking bool
	// Silence is how long the intake has owed an answer.
	Silence time.Duration
	// Jammed says that the network is congested, so that a quarter of a stock must do until it is used.
	Jammed bool
}

// A Need is what the source should issue now.
type Need struct {
	Blocks int
	// Most bounds the blocks in one packet, if it is not zero.
	Most int
	// Urgent says that the blocks should not wait for a quiet source's slots.
	Urgent bool
}

// answerCost is what the intake spends on the snapshot that confirms a supply.
const answerCost = 2

// openingCost is more than the intake spends before a conversation has begun.
const openingCost = 32

// target is the stock to keep up. Before the first snapshot it is what a handshake takes.
func (s *Supplier) target() int {
	if s.snapshot == nil {
		return 4 * probeSize
	}
	return min(s.snapshot.Capacity, maxTarget)
}

// Stock returns how many working blocks the intake last said it held.
func (s *Supplier) Stock() int { return s.stockFrom(0) }

func (s *Supplier) stockFrom(first Number) (n int) {
	for _, r := range s.routes {
		if r.held && r.number >= first && s.counts(r) {
			n++
		}
	}
	return n
}

func (s *Supplier) counts(r route) bool { return !r.dead && r.number >= s.stale }

func (s *Supplier) recentDemand(now time.Time) float64 {
	return s.demand * math.Exp(-max(0, now.Sub(s.demandAt).Seconds())/demandMemory.Seconds())
}

// lapse is how long a supply counts with no snapshot to confirm it. It grows with the silence, so
// that a dead intake is probed ever more gently, but only so far: promise 5 rests on the bound.
func (c Conditions) lapse() time.Duration {
	return min(max(2*c.RoundTrip, c.Silence/4), 6*c.RoundTrip)
}

// Need works out what to issue: the target, less what the intake holds and what is likely on its
// way there, plus what it will spend before more can arrive.
func (s *Supplier) Need(now time.Time, c Conditions) Need {
	s.age(now, c)
	if !Passable(s.net) {
		return Need{}
	}
	target, stock := float64(s.target()), float64(s.Stock())
	frugal := c.Jammed && (s.snapshot == nil || s.snapshot.Spent < openingCost)
	if frugal {
		target = min(target, max(target/4, 4*probeSize)+float64(2*answerCost))
	}
	underWay, largest := s.underWay()
	arriving := 1 - s.net.Loss()
	lasting := stock // but for the blocks whose keys are on their way out
	if !now.Before(s.ageing.from) {
		lasting = float64(s.stockFrom(s.ageing.below))
	}

	want := target - lasting - arriving*underWay
	urgent := c.Talking || stock < target/4
	if urgent && !frugal {
		// The supply has to arrive the first time, so allow for losing one more than is likely.
		want += min(s.net.Loss()*2, 1) * arriving * largest
		want += min(target, s.recentDemand(now)*c.RoundTrip.Seconds()/demandMemory.Seconds())
	}
	// A small shortfall is overlooked, or each supply's confirmation would call for the next.
	need := Need{Blocks: int(want) + answerCost, Urgent: urgent}
	if want <= max(target/8, answerCost) && stock+underWay >= answerCost {
		need.Blocks = 0
	}
	// An empty intake cannot say so, so silence calls the last snapshot into doubt. After a long
	// one, more blocks are no use until some packet gets through, and each costs a credential.
	if probes := 3*probeSize - int(underWay); c.Silence > 4*c.RoundTrip {
		need.Blocks, need.Most = probes, probeSize
	} else if c.Silence > 2*c.RoundTrip {
		need.Blocks = max(need.Blocks, probes)
	}
	if need.Blocks = min(need.Blocks, s.allowance(now)); need.Blocks < answerCost {
		return Need{}
	}
	return need
}

// age stops counting the blocks that have turned stale, and the supplies that have lapsed.
func (s *Supplier) age(now time.Time, c Conditions) {
	if when.Due(s.renewal.at, now) {
		s.stale, s.renewal.at = max(s.stale, s.renewal.below), time.Time{}
	}
	if when.Due(s.ageing.until, now) {
		s.stale, s.ageing.until = max(s.stale, s.ageing.below), time.Time{}
	}
	s.shipments = slices.DeleteFunc(s.shipments, func(p shipment) bool { return now.Sub(p.sent) >= c.lapse() })
}

// underWay returns the working blocks in all unconfirmed supplies, and in the largest of them.
func (s *Supplier) underWay() (all, largest float64) {
	routes := s.routes
	for _, p := range s.shipments {
		n := 0.0
		for ; len(routes) > 0 && routes[0].number < p.to; routes = routes[1:] {
			if routes[0].number >= p.from && s.counts(routes[0]) {
				n++
			}
		}
		all, largest = all+n, max(largest, n)
	}
	return all, largest
}

// Changes returns when Need may next grow by itself, or zero.
func (s *Supplier) Changes(c Conditions) time.Time {
	var lapses time.Time
	if len(s.shipments) > 0 {
		lapses = s.shipments[0].sent.Add(c.lapse())
	}
	return when.Earliest(s.renewal.at, s.ageing.until, lapses)
}

// Probe is the Need of a source that only wonders whether the intake has run short.
func Probe() Need { return Need{Blocks: probeSize} }
