package newsroom

import (
	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

// HasCompared reports that the other cells have been shown all that the last restore brought back.
func (n *Newsroom) HasCompared() bool { return !n.uncompared.Load() }

// These make a day's conversations.
var (
	LoadDay   = loadDay
	SegmentOf = segmentOf
)

// Remember has a node believe that a conversation is in some box.
var Remember = (*Newsroom).remember

// CallSealed marks a conversation as an earlier release did, whatever its chat holds.
func (n *Newsroom) CallSealed(box wick.SessionID) error {
	const mark order[none] = "test.call-sealed"
	mark.serve(n, func(s *step, _ none) error {
		s.PlainEnd = 0
		return s.ListRefolded(*s.Refold(0, conversation.Storing{}))
	})
	return mark.tell(n.ctx, n, box, none{})
}
