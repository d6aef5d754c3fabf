package replica

// A node that is sent the spool never catches up while the cell writes faster than that goes. So the leader says when it
// does, in its signs of life, and every node then holds uploads back. They keep half of the sending's pace.

import (
	"sync"
	"time"

	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/peer"
)

// A sending is one try at sending the spool.
type sending struct {
	began int64 // how much had been written to the log by then

	mu    sync.Mutex
	sent  int64
	moved time.Time
}

func (g *sending) count(n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sent += int64(n)
	g.moved = time.Now()
}

// outrun is never so of a sending that stands still, since nothing would be gained by waiting for it.
func (g *sending) outrun(now time.Time, written int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return written-g.began > limits.LogBytes/2+g.sent/2 && now.Sub(g.moved) < peer.StallTimeout
}

func (s *Replica) outrunsASending() bool {
	for g := range s.sendings.Range {
		if g.(*sending).outrun(time.Now(), s.timed.written.Load()) {
			return true
		}
	}
	return false
}

// Outrun reports that the cell writes too fast for a node that is being sent the spool.
func (s *Replica) Outrun() bool {
	for _, address := range s.otherVoters() {
		if last, heard := s.signs.lastFrom(address); heard && last.Outrun {
			return true
		}
	}
	return s.outrunsASending()
}
