package supply

// When relays are lost, every source's stock runs low at the same moment, and few of them have a reply waiting.
// If all hurried, those few would queue behind the rest. But an intake that still has some working blocks can call
// for more: any reply that arrives starts a conversation, and a conversation is supplied at once.
//
// So for a quiet source the blocks that survive stand in for a part of its first aid, and earn it a grace period. It
// refills in place of cover meanwhile, and hurries only if its slots have been too few.

import (
	"time"

	"example.org/wick/internal/protocol/limits"
)

const (
	// blocksPerSupply surviving blocks are about as likely to get one reply through as one supply is to arrive, if half of
	// them end at a gateway that is gone. Whether they do must not show, so every source counts alike.
	blocksPerSupply = 3
	// A quiet source gives first aid to a stock with less than one part in thinShare of its target.
	thinShare = 2
	// With less than one part in bareShare of its stock working, the intake would spend most replies on the rest.
	bareShare = 8
	// After a great loss every source sends one supply early. It sends more, up to mostEarly, in place of blocks that it lacks of safeStock.
	safeStock = 16
	mostEarly = 3
	// roundsGrace is the grace period that a whole round of first aid would earn.
	roundsGrace = 28 * time.Second
	// convictedWithin of the relays that a fault has killed, those that it has silenced leave the view too.
	convictedWithin = 8 * time.Second
)

// A grace is the time for which a quiet source with a dry stock does not hurry.
type grace struct {
	from  time.Time // when the stock ran dry; zero if it is not
	until time.Time // zero if there is none now
}

// EarlySupplies returns how many supplies a quiet source sends early, after a view that has thinned its stock.
// Most of the stocks that are then lost whole are among the smallest.
func EarlySupplies(blocks Blocks) int {
	_, held := blocks.Count(0, MaxNumber)
	return min(1+max(safeStock-held, 0)/blocksPerSupply, mostEarly)
}

// survivors returns how many blocks a quiet source can count on to tell it of a waiting reply.
func (s *Supplier) survivors(c Conditions) int {
	if !c.quiet() || s.doubt.raised || s.doubt.shown {
		return 0
	}
	_, held := s.blocks.Count(s.void, MaxNumber)
	if held < s.target()/bareShare {
		return 0
	}
	return held
}

// spared returns how many supplies of first aid the survivors stand in for. That is one fewer than they are worth, since
// thousands of sessions may have to rely on them.
func (s *Supplier) spared(c Conditions) int { return max(s.survivors(c)/blocksPerSupply-1, 0) }

// planGrace works out the grace period. It grows with each survivor and each supply, so those most at risk hurry first.
func (s *Supplier) planGrace(now time.Time, c Conditions, dry, earned bool) {
	s.grace.until = time.Time{}
	switch {
	case !dry:
		s.grace.from = time.Time{}
	case s.grace.from.IsZero():
		s.grace.from = now
	}
	if !earned {
		return
	}
	given := float64(s.survivors(c))/blocksPerSupply + float64(s.doubt.sent)
	until := s.grace.from.Add(time.Duration(given / float64(c.Sure) * float64(roundsGrace)))
	if until.After(now) {
		s.grace.until = until
	}
}

// planTopUp draws the time from which a quiet source makes up for a few lost relays. One supply then does
// for all that have failed together, and a crowd's are spread out. A run of losses cannot put it off for ever.
func (s *Supplier) planTopUp(now time.Time, old Network) {
	left := surviving(old, s.net, 0) * unseenRelaysSurviving(old, s.net)
	if shortBelow < left && left < 1 && now.Sub(s.topUpAt) > limits.RefillSpread {
		s.topUpAt = s.within(now.Add(convictedWithin), limits.RefillSpread)
	}
}
