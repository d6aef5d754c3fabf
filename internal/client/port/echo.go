package port

import (
	"encoding/binary"
	"time"

	"example.org/wick/internal/network/mixnet"
)

// This file measures the queue between a source and a gateway, wherever it is: in the kernel, a
// proxy or a modem. While packets follow each other closely, a numbered ping goes among them, and
// the gateway echoes it. That depends only on when packets leave, so it shows a watcher nothing new.

const (
	// A link is busy after busyRun packets with no gap of busyGap. A conversation is not.
	busyRun = 8
	busyGap = 500 * time.Millisecond

	echoEvery = 100 * time.Millisecond
	// maxEchoes is how many may be awaited. It is more than a link lives without answering.
	maxEchoes = 256
)

// echoes are one link's numbered pings. The Client's lock covers them.
type echoes struct {
	quickest time.Duration // the link's round trip with no queue

	run      int // packets in a row
	packetAt time.Time
	askedAt  time.Time
	first    uint32      // the number of awaited[0]
	awaited  []time.Time // when each was sent
}

// ask notes a packet, and returns the body of the ping that is to follow it, or nil.
func (e *echoes) ask(now time.Time) []byte {
	if now.Sub(e.packetAt) > busyGap {
		e.run = 0
	}
	e.run++
	e.packetAt = now
	if e.run < busyRun || now.Sub(e.askedAt) < echoEvery {
		return nil
	}
	if len(e.awaited) == maxEchoes {
		e.forget(1)
	}
	number := e.first + uint32(len(e.awaited))
	e.awaited = append(e.awaited, now)
	e.askedAt = now
	return binary.BigEndian.AppendUint32(nil, number)
}

// answered takes an echo. The link keeps order, so it stands for all before it too.
func (e *echoes) answered(now time.Time, body []byte) {
	if len(body) != mixnet.EchoSize {
		return
	}
	place := binary.BigEndian.Uint32(body) - e.first
	if place < uint32(len(e.awaited)) {
		e.quickest = min(e.quickest, now.Sub(e.awaited[place]))
		e.forget(place + 1)
	}
}

func (e *echoes) forget(n uint32) {
	e.first += n
	e.awaited = e.awaited[n:]
}

// lag returns by how much the oldest ping is overdue.
func (e *echoes) lag(now time.Time) time.Duration {
	if len(e.awaited) == 0 {
		return 0
	}
	return max(now.Sub(e.awaited[0])-e.quickest, 0)
}

// measure queues a numbered ping, if one is due, to go in the same write as a packet.
func (a *attachment) measure(now time.Time) {
	body := a.echoes.ask(now)
	if body != nil {
		a.conn.Queue(mixnet.FramePing, body)
	}
}

// Lag returns how long packets now wait on their way to a gateway, on the slower link. It is zero
// for a Client that sends little, or is padded.
func (c *Client) Lag(now time.Time) (lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.inUse() {
		lag = max(lag, g.line.echoes.lag(now))
	}
	return lag
}
