package session

// This file is what the intake does while the view says that nothing gets through. The authorities' probes cross the
// gateways, so they see more than a [Lookout] does. The source takes no part, so a false word makes none send anything.

import (
	"time"

	"example.org/wick/internal/protocol/supply"
)

const (
	// outageShare is the part of a stock that is kept for an outage's end. The rest is spent as usual, in case there is none.
	outageShare = 2
	// loopsShare is the part that is kept until loops come back.
	loopsShare = 6
)

// followOutage starts the streams' rounds again when an outage ends, at full strength.
func (s *Intake) followOutage(now time.Time, net supply.Network) {
	switch {
	case net.Outage() == !s.outageAt.IsZero():
	case net.Outage():
		s.outageAt = now
		s.openedThen = s.openings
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

// keptForOutage gives up the loops' share once they are back, since the authorities may be unable to say that the outage has ended.
func (s *Intake) keptForOutage() int {
	kept := s.stock.Full() / outageShare
	if s.config.Lookout != nil {
		s.config.Lookout.watch()
	}
	if s.openings != s.openedThen {
		kept -= s.stock.Full() / loopsShare
	}
	return kept
}
