package newsroom

import (
	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

// HasChecked reports that Watch has noted its cluster, by which a restored one knows that it is not new.
func (n *Newsroom) HasChecked() bool {
	checked, err := n.node.Get(n.ctx, checkedKey)
	return err == nil && checked.Value != nil
}

// HasCompared reports that the other cells have been shown all that the last restore brought back.
func (n *Newsroom) HasCompared() bool { return !n.uncompared.Load() }

// Ratchets returns the cell's.
func (n *Newsroom) Ratchets() conversation.Ratchets {
	rs, _, _ := n.ratchets(n.ctx)
	return rs
}

// TurnWithOldRatchet turns the ratchets as if another cell had shown one that is a week behind.
func (n *Newsroom) TurnWithOldRatchet(name string) (conversation.Ratchet, error) {
	old := conversation.Ratchet{Period: conversation.PeriodOf(n.clock().Add(-7 * day))}
	return old, n.turnRatchets(n.ctx, []conversation.Ratchets{{name: old}})
}

// These make a day's conversations.
var (
	LoadDay   = loadDay
	SegmentOf = segmentOf
)

// DrawRatchet leaves the cell with one that no other has, as a conversion does.
func (n *Newsroom) DrawRatchet() error {
	_, e, _ := n.ratchets(n.ctx)
	return n.saveRatchets(n.ctx, conversation.NewRatchets(n.oldestPeriod()), e)
}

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
