package supply

// Each block takes a credential until the intake says that it is gone, or its keys expire. A source that has run out
// could neither supply nor knock. So one that has long had no answer makes blocks no faster than they expire.

import (
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/limits"
)

const (
	// maxIgnored is how many blocks may go unanswered before the ration applies. It is more than go in probes
	// before keys of an hour call for a new stock anyway.
	maxIgnored = limits.MaxSpan / 4
	// rationed blocks may be made in the time that one lasts. The rest of the span is for those that were answered.
	rationed = limits.MaxSpan / 2
	// rationBurst can be saved up: a round of first aid.
	rationBurst = 64
)

// A ration is what a source that has had no answer may still make.
type ration struct {
	from   Number    // the first block since the last snapshot
	usedTo time.Time // the blocks made so far have used up the ration until this
}

// perBlock returns the time in which the ration grows by one.
func (s *Supplier) perBlock() time.Duration {
	return max(s.net.Expiry().Sub(s.net.Began())/rationed, time.Millisecond)
}

func (s *Supplier) onRation() bool { return s.blocks.Next()-s.ration.from > maxIgnored }

// allowance returns how many blocks may be made now. The last pair of a ration is kept for a knock, whose kind is Probe.
// No more is kept, or knocks would take it all as it grows.
func (s *Supplier) allowance(now time.Time, kind Kind) int {
	allowed := s.blocks.Allowance(now)
	if !s.onRation() {
		return allowed
	}
	saved := int(min(now.Sub(s.ration.usedTo)/s.perBlock(), rationBurst))
	if kind != Probe {
		saved -= answerCost
	}
	if saved < answerCost {
		return 0
	}
	return min(allowed, saved)
}

// charge takes blocks that have just been made off the ration.
func (s *Supplier) charge(now time.Time, count int) {
	if s.onRation() {
		from := when.Latest(s.ration.usedTo, now.Add(-rationBurst*s.perBlock()))
		s.ration.usedTo = from.Add(time.Duration(count) * s.perBlock())
	}
}
