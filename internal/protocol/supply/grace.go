package supply

// When relays are lost, every source's stock runs low at the same moment, and few of them have a reply waiting.
// If all hurried, those few would queue behind the rest. But an intake that still has some working blocks can call
// for more: any reply that arrives starts a conversation, and a conversation is supplied at once.
//
// So for a quiet source the blocks that survive stand in for a part of its first aid, and earn it a grace period. It
// refills in place of cover meanwhile, in slots that are brought forward one at a time, and hurries only if those have been too few.

import (
	"time"

	"example.org/wick/internal/base/when"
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
	// For busyFirst the network is left to conversations, and to sources whose survivors and supplies come to safeStock at most.
	// Most of the stocks that are lost whole are among those.
	busyFirst = 10 * time.Second
	safeStock = 16
	// roundsGrace is the grace period that a whole round of first aid would earn.
	roundsGrace = 28 * time.Second
	// convictedWithin of the relays that a fault has killed, those that it has silenced leave the view too.
	convictedWithin = 8 * time.Second
)

// A grace is the time for which a quiet source with a dry stock does not hurry.
type grace struct {
	from  time.Time // when the stock ran dry; zero if it is not
	until time.Time // zero if there is none now
	// Half of roundsGrace before that, the next slot is brought forward.
	earlyAt time.Time // zero once that time has come, or if it will not
	early   bool      // it has come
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

// planGrace works out the grace period, and when the next supply's slot is to be brought forward. Both are later by
// each survivor and each supply, so those most at risk go first, and at any time all sources run the same risk.
func (s *Supplier) planGrace(now time.Time, c Conditions, dry, thin bool) {
	s.grace = grace{from: s.grace.from}
	switch {
	case !dry && !thin:
		s.grace.from = time.Time{}
	case s.grace.from.IsZero():
		s.grace.from = now
	}
	sent := s.doubt.sent + s.spared(c)
	if !thin || sent >= c.Sure+c.Sure/2 {
		return
	}
	given := float64(s.survivors(c))/blocksPerSupply + float64(s.doubt.sent)
	until := s.grace.from.Add(time.Duration(given / float64(c.Sure) * float64(roundsGrace)))
	if sent < c.Sure && until.After(now) {
		s.grace.until = until
	}
	s.grace.earlyAt = when.Latest(until.Add(-roundsGrace/2), s.grace.from.Add(busyFirst))
	if s.survivors(c)+blocksPerSupply*s.doubt.sent <= safeStock || !s.grace.earlyAt.After(now) {
		s.grace.earlyAt = time.Time{}
		s.grace.early = true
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
