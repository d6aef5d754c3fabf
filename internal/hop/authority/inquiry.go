package authority

// A restore asks whether the cell that it would replace may still hear this authority: see [agent.Inquirer].
// The view says as much to anyone, a little later.

import (
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// maxInquiries a second are let in, from all askers together. That bounds the links which strangers can hold.
const maxInquiries = 32

var inquiryLimits = link.Limits{Frame: 64, Backlog: 4 << 10}

// A contact is what an authority knows of its links with one cell. It outlasts the cell's place on the roster.
type contact struct {
	links    map[*link.Conn]bool // on which the cell may be listening, whether or not it sends anything
	ended    time.Time           // when the last of them did
	lastBeat time.Time
}

// contactWith returns nil for a node of no cell. The caller has the lock.
func (a *authority) contactWith(s *subject) *contact {
	if s == nil || s.Tier != directory.IntakeTier {
		return nil
	}
	cell := string(agent.Inquiry(s.Service, s.Cell))
	if a.contacts[cell] == nil {
		a.contacts[cell] = &contact{links: make(map[*link.Conn]bool), ended: a.started}
	}
	return a.contacts[cell]
}

// take notes a frame on one of the cell's links.
func (k *contact) take(now time.Time, c *link.Conn, kind link.Kind) {
	switch kind {
	case agent.KindHeartbeat:
		k.lastBeat = now
	case agent.KindAnnouncing:
		delete(k.links, c)
	}
}

func (k *contact) hangUp(now time.Time, c *link.Conn) {
	if k.links[c] {
		delete(k.links, c)
		k.ended = now
	}
}

// answerInquiry serves a link that has shown no key.
func (a *authority) answerInquiry(c *link.Conn) {
	c.SetLimits(inquiryLimits)
	c.SetReadDeadline(time.Now().Add(agent.InquiryLasts))
	kind, question, err := c.Receive()
	if err != nil || kind != agent.KindInquiry {
		return
	}
	var linked []byte
	answer := agent.Answer{Quiet: time.Since(a.started)} // it cannot speak for the time before
	a.mu.Lock()
	if k := a.contacts[string(question)]; k != nil {
		answer = agent.Answer{Quiet: time.Since(k.ended), LastBeat: k.lastBeat}
		if len(k.links) > 0 {
			linked = question
			answer.Quiet = 0
		}
	}
	a.mu.Unlock()
	if c.Queue(agent.KindInquiry, linked) == nil && c.Send(agent.KindInquiry, answer.Marshal()) == nil {
		c.Receive() // closing drops what is unsent, so the asker closes first
	}
}
