package supply

// This file is how a source knows how old the stock is. A power cut of a whole cell takes only its newest blocks.

import (
	"slices"
	"time"
)

// A source remembers maxTaken snapshots, and of three that come within takenEvery not the middle one. So they reach back over a minute.
const (
	maxTaken   = 16
	takenEvery = 10 * time.Second
)

// A taken says that by a time the intake had taken all that it has of the blocks below a number.
type taken struct {
	by    time.Time
	below Number
}

func (s *Supplier) noteTaken(now time.Time, below Number) {
	last := len(s.taken) - 1
	switch {
	case last >= 0 && s.taken[last].below == below:
		return
	case last >= 1 && now.Sub(s.taken[last-1].by) < takenEvery:
		s.taken = s.taken[:last]
	case len(s.taken) == maxTaken:
		s.taken = slices.Delete(s.taken, 0, 1)
	}
	s.taken = append(s.taken, taken{now, below})
}

// DoubtSince is Doubt, for an intake that may have lost only the blocks that it took after a time. It does nothing if
// the others are enough.
func (s *Supplier) DoubtSince(t time.Time) {
	var below Number
	for _, old := range s.taken {
		if !old.by.After(t) {
			below = old.below
		}
	}
	if s.Stock()-s.stockFrom(below) < s.target()/dryShare {
		s.Doubt()
	}
}
