package intakeport

// A source's packet waits for the next commit in any case. So a busy node reads its links once before each, and does each
// kind of work for many packets in a row, while its code is in the cache. Replies wait for no tick.

import (
	"context"
	"time"
)

const (
	// A node is busy while it receives so many packets in busyOver.
	busyPackets = 100
	busyOver    = time.Second
	// gatherReplies lets those that one commit releases leave together.
	gatherReplies = 2 * time.Millisecond
)

// A pace belongs to the mixer's goroutine.
type pace struct {
	busy     bool
	since    time.Time
	received int64 // until then
}

func (p *pace) follow(now time.Time, received int64) {
	if now.Sub(p.since) >= busyOver {
		*p = pace{received-p.received >= busyPackets, now, received}
	}
}

// rest is [station.Role.Rest].
func (s *Server) rest(ctx context.Context) (rested bool) {
	s.pace.follow(time.Now(), s.counters.Received.Load())
	if !s.pace.busy || s.NextRead == nil {
		return false
	}
	for read := time.After(time.Until(s.NextRead(time.Now()))); ; {
		select {
		case <-read:
			return true
		case <-ctx.Done():
			return true
		case <-s.posted:
			time.Sleep(gatherReplies)
			s.tick(time.Now())
			s.Flush(time.Now())
		}
	}
}
