package session

// Where the network has a quiet slot, a session with nothing under way dozes: its slots are minutes apart. A first reply
// needs blocks at the intake and an open link, and no slot. Readers and sources follow the same rule. See journal/dozing.md.

import (
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/supply"
)

// mayDoze reports whether all that the source has to do can wait for minutes.
//
// It dozes off only with a stock that lacks nothing, but then stays so while a good part works. A fault thins every
// stock at once, and a network that is sized for dozers could not carry them all awake.
func (s *Source) mayDoze(now time.Time, a agenda, c supply.Conditions) bool {
	if !s.pacer.Dozes() || s.cause != Running || !s.Established() || !s.Streams.Idle() || c.Talking || c.Silence > 0 {
		return false
	}
	owes := s.control.left > 0 || s.receipts > 0 || s.prepared != nil || a.feeding > quiet
	if v := &s.keepalive; owes || v.knocks > 0 || v.unsure {
		return false
	}
	lasts, until := s.supplier.Lasts(now)
	s.wakeAt = when.Earliest(s.wakeAt, until)
	return lasts && (s.pacer.Dozing() || a.need.Blocks == 0)
}

// knocksAsItDozes reports whether this slot of a dozer goes to a knock, and if so notes that. A probe is due in nearly
// every one, so a knock cannot wait for cover. Two never follow each other.
func (s *Source) knocksAsItDozes(now time.Time) bool {
	due := s.keepalive.probes >= knockEvery || s.rekeyDue(now, 0)
	if !s.pacer.Dozing() || !due || s.knocked {
		return false
	}
	s.keepalive.probes = 0
	s.knocked = true
	return true
}
