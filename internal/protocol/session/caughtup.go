package session

import "time"

// caughtUpAfter is how many of the intake's waits for an acknowledgement must pass with no bytes from it.
// In that time its application has written what it had to fetch first.
const caughtUpAfter = 2

// noteFed is told of each authentic reply, once the streams have had it.
func (s *Source) noteFed(now time.Time, p *body) {
	if s.fedAt.IsZero() || p.frames.HasData() {
		s.fedAt = now
	}
	s.drained = s.drained || !p.frames.HasData() && s.Streams.Drained() // a packet with data may have no room for every report
}

// askDrainedAt returns when to ask the intake whether it has more to send, or zero. It answers no acknowledgement unasked.
func (s *Source) askDrainedAt() time.Time {
	if s.drained || s.fedAt.IsZero() || s.cause != Running || s.Streams.Owed() {
		return time.Time{}
	}
	return s.fedAt.Add(caughtUpAfter * s.expected(s.net))
}

// CaughtUp reports that the intake has said in this life that all it had written was delivered, that it has told of
// nothing since which has not arrived, and that it has been quiet for a while.
func (s *Source) CaughtUp(now time.Time) bool {
	if !s.drained || !s.linked || s.Streams.Owed() || s.keepalive.unsure {
		return false
	}
	return now.Sub(s.fedAt) > caughtUpAfter*(s.expected(s.net)+slack)
}

// Heard is zero too while a restore may have lost the session, or the source may have missed its end. What was heard before then proves nothing.
func (s *Source) Heard() time.Time {
	if s.keepalive.unsure || s.keepalive.missed {
		return time.Time{}
	}
	return s.heard
}
