package session

// A supply from a session at rest is answered on its newest blocks, since a reader has no others: see internal/protocol/supply/newest.go.

import (
	"time"

	"example.org/wick/internal/protocol/supply"
)

// restAfter so long since its opening and its last bytes, a session is at rest.
const restAfter = shedAfter

func (s *Intake) atRest(now time.Time) bool {
	opened := s.Confirmed() && s.config.networkTime(now).Sub(s.accepted) >= restAfter
	silent := s.Streams.Idle() && s.shedAt.IsZero() && now.Sub(s.sentAt) >= restAfter
	return opened && silent && s.cause == Running
}

// pick takes the block for the next reply out of the stock.
func (s *Intake) pick(now time.Time) supply.Pick {
	if s.reader || s.restocked && s.atRest(now) {
		return s.stock.PickNewest()
	}
	return s.stock.Pick()
}
