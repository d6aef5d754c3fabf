package authority

// A restore asks whether the cell that it would replace is still heard: see [agent.CheckSilent]. The view says as much to anyone, a little later.

import (
	"bytes"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/link"
)

// maxInquiries a second are let in, from all askers together. That bounds the links which strangers can hold.
const maxInquiries = 32

var inquiryLimits = link.Limits{Frame: 64, Backlog: 4 << 10}

// answerInquiry serves a link that has shown no key.
func (a *authority) answerInquiry(c *link.Conn) {
	c.SetLimits(inquiryLimits)
	c.SetReadDeadline(time.Now().Add(agent.InquiryLasts))
	kind, question, err := c.Receive()
	if err != nil || kind != agent.KindInquiry {
		return
	}
	var answer []byte
	a.mu.Lock()
	for _, s := range a.core.subjects {
		if time.Since(s.spoolHeard) < limits.PauseAfter && bytes.Equal(question, agent.Inquiry(s.Service, s.Cell)) {
			answer = agent.Inquiry(s.Service, s.Cell)
		}
	}
	a.mu.Unlock()
	if c.Send(agent.KindInquiry, answer) == nil {
		c.Receive() // closing drops what is unsent, so the asker closes first
	}
}
