package supply

import "time"

// Lasts reports whether the stock would carry a first reply with no help from the source, and when that may change by
// itself. Blocks that are only doubted count, since the intake can call for more on those that work.
func (s *Supplier) Lasts(now time.Time) (lasts bool, until time.Time) {
	first := s.void
	switch {
	case s.ageing.until.IsZero():
	case now.Before(s.ageing.wakeAt):
		until = s.ageing.wakeAt
	default:
		first = max(first, s.ageing.below)
	}
	_, held := s.blocks.Count(first, MaxNumber)
	return !s.doubt.raised && held >= s.target()/dryShare, until
}
