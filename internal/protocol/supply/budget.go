package supply

import "time"

// The source's stated budget. However the intake hoards or lies, it is issued no more blocks than
// either of these allows: a burst, and then so many a second.
var budgets = [...]budget{{burst: 256, rate: 64}, {burst: 8192, rate: 24}}

// Budget returns the most blocks that a source issues in any stretch of that length.
func Budget(d time.Duration) int {
	return int(min(budgets[0].burst+budgets[0].rate*d.Seconds(), budgets[1].burst+budgets[1].rate*d.Seconds()))
}

// allowance returns how many blocks may be issued now.
func (s *Supplier) allowance(now time.Time) int {
	s.credentials.retire(now, s.snapshot, s.net.Began())
	allowed := s.credentials.room()
	for i := range s.budgets {
		allowed = min(allowed, s.budgets[i].left(now))
	}
	return allowed
}

// A budget is a token bucket that starts full.
type budget struct {
	burst, rate float64
	used        float64
	at          time.Time
}

func (b *budget) left(now time.Time) int {
	if now.After(b.at) {
		b.used = max(0, b.used-b.rate*now.Sub(b.at).Seconds())
		b.at = now
	}
	return int(b.burst - b.used)
}
