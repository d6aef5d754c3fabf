package tether

import (
	"encoding/binary"
	"time"
)

const (
	// A gateway that has been quiet for quietLimit is pinged along with the next
	// packet, and has PingPatience to answer. TCP would not notice a frozen one.
	quietLimit   = 15 * time.Second
	PingPatience = 5 * time.Second
	// After idleLimit the ping goes alone.
	idleLimit = 2 * quietLimit
	// dozingLimit takes its place for a source that dozes. A gateway that works sends its beacon sooner.
	dozingLimit = 6 * time.Minute
	// stalledAfter is longer than the slowest link takes from one echo to the next.
	stalledAfter = 2 * time.Second

	// A link is busy after busyRun packets with no gap of busyGap. A conversation is not.
	busyRun = 8
	busyGap = 500 * time.Millisecond

	echoEvery = 100 * time.Millisecond
	// maxEchoes is how many may be awaited. It is more than a link lives without answering.
	maxEchoes = 256
)

// IdleLimit returns how long a link may be silent before a ping goes alone. A source that wakes need not ask again:
// its first packet on each link brings a ping. A WebSocket is never left so long, since proxies drop one that is idle.
func IdleLimit(dozing, web bool) time.Duration {
	if dozing && !web {
		return dozingLimit
	}
	return idleLimit
}

// A Pulse says when to ping one link. It also measures the queue on the way to the gateway, be that in the
// kernel, a proxy or a modem: while packets follow each other closely, a numbered ping goes among them.
// That depends only on when packets leave, so it shows a watcher nothing new.
type Pulse struct {
	Quickest time.Duration // the link's round trip with no queue

	heard  time.Time
	pinged bool

	run      int // packets in a row
	packetAt time.Time
	askedAt  time.Time
	first    uint32      // the number of awaited[0]
	awaited  []time.Time // when each was sent
}

// Quiet reports whether a plain ping is to go with the next packet, which it then takes to be sent.
func (p *Pulse) Quiet(now time.Time) bool {
	due := !p.pinged && now.Sub(p.heard) > quietLimit
	p.pinged = p.pinged || due
	return due
}

// Heard notes any frame, and reports whether a plain ping was waiting for that.
func (p *Pulse) Heard(now time.Time) (awaited bool) {
	awaited = p.pinged
	p.heard = now
	p.pinged = false
	return awaited
}

// Ask notes a packet, and returns the body of the ping that is to follow it, or nil.
func (p *Pulse) Ask(now time.Time) []byte {
	if now.Sub(p.packetAt) > busyGap {
		p.run = 0
	}
	p.run++
	p.packetAt = now
	if p.run < busyRun || now.Sub(p.askedAt) < echoEvery {
		return nil
	}
	if len(p.awaited) == maxEchoes {
		p.forget(1)
	}
	number := p.first + uint32(len(p.awaited))
	p.awaited = append(p.awaited, now)
	p.askedAt = now
	return binary.BigEndian.AppendUint32(nil, number)
}

// Answered takes an echo. The link keeps order, so it stands for all before it too.
func (p *Pulse) Answered(now time.Time, body []byte) {
	if len(body) != 4 {
		return
	}
	place := binary.BigEndian.Uint32(body) - p.first
	if place < uint32(len(p.awaited)) {
		p.Quickest = min(p.Quickest, now.Sub(p.awaited[place]))
		p.forget(place + 1)
	}
}

func (p *Pulse) forget(n uint32) {
	p.first += n
	p.awaited = p.awaited[n:]
}

// Stalled reports whether a ping is long overdue, and nothing else has come either.
func (p *Pulse) Stalled(now time.Time) bool {
	return min(p.Lag(now), now.Sub(p.heard)) > stalledAfter
}

// Lag returns by how much the oldest ping is overdue.
func (p *Pulse) Lag(now time.Time) time.Duration {
	if len(p.awaited) == 0 {
		return 0
	}
	return max(now.Sub(p.awaited[0])-p.Quickest, 0)
}
