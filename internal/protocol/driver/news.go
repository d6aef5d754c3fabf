package driver

import (
	"slices"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A digest sums up all that the application can see of a session. Comparing two tells whether there is news.
type digest struct {
	Condition
	cause           session.Cause
	closing, agreed bool
	takesPort       bool
	allowed         uint16 // streams of a class
	streams         uint64 // a hash, and never zero
}

func (s *Session) digest(now time.Time) digest {
	const prime = 1099511628211 // FNV's
	hash := uint64(1)
	for _, st := range s.streams.Streams() {
		p := st.Status()
		flags := uint64(st.ID())
		for _, flag := range [...]bool{p.Closed, p.Refused, p.EOF, p.Stopped, p.Reset} {
			flags <<= 1
			if flag {
				flags++
			}
		}
		for _, n := range [...]uint64{flags, p.Written, p.Sent, p.Acked, p.Received, p.Released} {
			hash = (hash ^ n) * prime
			hash ^= hash >> 32
		}
	}
	return digest{s.condition(now), s.cause(), s.machine.Closing(), s.machine.Agreed(), s.streams.TakesPort(), uint16(s.streams.Allowed()), hash | 1<<63}
}

// condition sets SpoolFull and Cramped only for a session with a bulk stream. Such a session checks for room every second,
// which would be wasted on thousands of quiet ones.
func (s *Session) condition(now time.Time) Condition {
	c := s.end.Condition(now)
	if slices.ContainsFunc(s.streams.Streams(), func(st *stream.Stream) bool { return st.ID().Bulk() }) {
		c.SpoolFull = s.end.SpoolFull()
		c.Cramped = s.end.BulkRoom()/4*3 < limits.MaxStep // see sharedRoom
	}
	return c
}

// Wake has every waiter look again.
func (s *Session) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wake()
}

func (s *Session) wake() {
	closeAndForget(&s.changed)
	closeAndForget(&s.news)
}

func closeAndForget(waiters *chan struct{}) {
	if *waiters != nil {
		close(*waiters)
		*waiters = nil
	}
}

// News returns a channel that is closed when the session next changes. Looking at the session in
// an Update is no change, or a loop that looks and then waits would never rest.
func (s *Session) News() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news == nil {
		s.news = make(chan struct{})
	}
	return s.news
}
