package session

import "time"

// caughtUpAfter is how many of the intake's waits for an acknowledgement must pass with no bytes from it.
// In that time it has repeated a round that was lost, or been given the blocks that it lacked.
const caughtUpAfter = 2

// noteFed is told of each authentic reply.
func (s *Source) noteFed(now time.Time, p *body) {
	if s.fedAt.IsZero() || p.frames.HasData() {
		s.fedAt = now
	}
}

// CaughtUp reports that the intake has answered in this life, and seems to have nothing more to send. No reply
// says so outright. But the intake puts what waits in its first replies, and repeats it until it is acknowledged.
func (s *Source) CaughtUp(now time.Time) bool {
	if s.fedAt.IsZero() || !s.linked || s.Streams.Gathering() {
		return false
	}
	return now.Sub(s.fedAt) > caughtUpAfter*(s.expected(s.net)+slack)
}
