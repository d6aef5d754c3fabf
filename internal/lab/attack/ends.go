package attack

import (
	"time"

	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

// A sourceEnd is the real source, with a disk that takes no time and a watcher on its link.
type sourceEnd struct {
	*session.Source
	*cloak.Cloak
	w *world
}

func (s sourceEnd) Save(now time.Time) {
	s.w.read(stream.Source, s.Streams)
	s.Flush(now).Saved()
}

func (s sourceEnd) Slot(now time.Time) []byte {
	s.w.up = append(s.w.up, s.w.now())
	message := s.Cloak.Slot(now)
	for tries := 8; message == nil && s.w.eager && tries > 0; tries-- {
		message = s.Cloak.Slot(now)
	}
	return message
}

func (s sourceEnd) Left(now time.Time, holds time.Duration) {
	s.Departed(session.Departure{Number: s.LastNumber(), At: now, Holds: holds})
}

// spoil wraps a source in whatever takes its defences away.
func (t terms) spoil(s sim.Source) sim.Source {
	switch {
	case t.eager:
		return &evenSource{Source: s, next: s.NextSlot()}
	case t.haste > 0:
		return hastySource{s, t.haste}
	}
	return s
}

// An evenSource keeps to its slots, however often it is asked for a message in each.
type evenSource struct {
	sim.Source
	next time.Time
}

func (s *evenSource) NextSlot() time.Time { return s.next }

func (s *evenSource) Slot(now time.Time) []byte {
	s.next = now.Add(limits.ConstantInterval)
	return s.Source.Slot(now)
}

// A hastySource has a clock that runs fast once the world has settled. No view may change after that.
type hastySource struct {
	sim.Source
	haste float64
}

func sinceSettled(t time.Time) float64 { return max(t.Sub(sim.Genesis).Seconds()-settled, 0) }

// fast returns what the source's clock shows at a true time, and slow is its inverse.
func (s hastySource) fast(t time.Time) time.Time { return t.Add(duration(sinceSettled(t) * s.haste)) }

func (s hastySource) slow(t time.Time) time.Time {
	if sinceSettled(t) == 0 {
		return t
	}
	const late = time.Microsecond // so that rounding never makes a timer early
	return t.Add(late - duration(sinceSettled(t)*s.haste/(1+s.haste)))
}

func (s hastySource) Save(now time.Time)                      { s.Source.Save(s.fast(now)) }
func (s hastySource) Slot(now time.Time) []byte               { return s.Source.Slot(s.fast(now)) }
func (s hastySource) Left(now time.Time, holds time.Duration) { s.Source.Left(s.fast(now), holds) }
func (s hastySource) Deadline() time.Time                     { return s.slow(s.Source.Deadline()) }
func (s hastySource) NextSlot() time.Time                     { return s.slow(s.Source.NextSlot()) }

func (s hastySource) Receive(now time.Time, label sphinx.Label, payload []byte) error {
	return s.Source.Receive(s.fast(now), label, payload)
}
