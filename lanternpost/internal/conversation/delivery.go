package conversation

// What editors are told of their replies.

import (
	"example.org/wick"
	"example.org/wick/lanternpost/internal/ledger"
	"example.org/wick/lanternpost/tipline"
)

// noteHanded is for when the replies from a number on have just been acknowledged.
func (s *Step) noteHanded(from int) {
	if from >= s.Out.Saved || !s.status.Diskless() {
		return
	}
	if s.Handed == (Handed{}) {
		s.Handed.From = from
	}
	s.Handed.To = s.Out.Saved
}

// Delivery says how far the reply with a number has got.
func (h *Head) Delivery(status wick.Status, seq int) wick.Delivery {
	d := h.Out.Delivery(status, h.Chat, seq)
	// A return begins the count of what is in flight again, and its history has every reply that was not acknowledged.
	mayHaveLeft := seq < max(h.Out.Saved+len(h.Out.Flight), h.Replayed)
	switch {
	case d == wick.DeliverySaved && h.Handed.From <= seq && seq < h.Handed.To:
		return wick.DeliveryHandedOver
	case d == wick.DeliveryFailed && ledger.Over(status) && mayHaveLeft:
		return wick.DeliveryUnknown
	}
	return d
}

// NoteDelivery sets how far an entry has got.
func (h *Head) NoteDelivery(e *tipline.Entry, status wick.Status) {
	e.Delivery = wick.DeliverySaved
	if e.Kind != tipline.FromEditor {
		return
	}
	e.Delivery = h.Delivery(status, e.Seq)
	e.Unseen = h.Unseen != nil && e.Position >= h.Unseen.Position && e.Seq >= h.Unseen.Seq
	if e.Unseen {
		e.Delivery = wick.DeliveryFailed
	} else if h.Unseen != nil && e.Delivery.Final() && !e.Delivery.Arrived() {
		e.Delivery = wick.DeliverySent // it may have been shown, and no receipt can come now
	}
}
