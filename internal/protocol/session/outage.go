package session

// This file is what the intake does while the view says that nothing gets through. The authorities' probes cross the
// gateways, so they see more than a [Lookout] does. The source takes no part, so a false word makes none send anything.

import (
	"time"

	"example.org/wick/internal/protocol/supply"
)

// outageShare is the part of a stock that is kept for an outage's end. The rest is spent as usual, in case there is none.
const outageShare = 2

// followOutage starts the streams' rounds again when an outage ends, at full strength.
func (s *Intake) followOutage(now time.Time, net supply.Network) {
	switch {
	case net.Outage() == !s.outageAt.IsZero():
	case net.Outage():
		s.outageAt = now
	default:
		s.outageAt = time.Time{}
		if s.unanswered(now, net, s.spokeAt) {
			s.Streams.Restart()
			s.sentIn = nil
			s.reserve.restart()
		}
	}
}

// inOutage reports that there is an outage, and that no word from the source has belied it.
func (s *Intake) inOutage() bool { return s.heard.Before(s.outageAt) }
