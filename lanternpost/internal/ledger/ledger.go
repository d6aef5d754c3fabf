// Package ledger tracks messages from a conversation's log to the other end's disk.
package ledger

import "example.org/wick"

// maxFlight is the most messages on the stream and not yet saved at its other
// end. It keeps the head small, and is far more than anyone types in a round
// trip. Further messages wait in the log.
const maxFlight = 512

// An Outbox tracks one side's messages from the log to the other end's disk.
// The receipt is the stream's own acknowledgement, so it costs no packet.
type Outbox struct {
	Next   int     `json:",omitempty"` // the log's entries before this position need no more sending
	Saved  int     `json:",omitempty"` // how many messages the other end has saved
	Flight []int64 `json:",omitempty"` // where on the stream each later one ends
}

// Full reports that no more may be written until some are saved.
func (o *Outbox) Full() bool { return len(o.Flight) >= maxFlight }

// Land notes that the stream's first saved bytes are on the other end's disk.
// It returns the numbers of the messages that this covers for the first time.
func (o *Outbox) Land(saved int64) (from, to int) {
	from = o.Saved
	for len(o.Flight) > 0 && o.Flight[0] <= saved {
		o.Flight = o.Flight[1:]
		o.Saved++
	}
	return from, o.Saved
}

// Delivery says how far the message numbered seq has got.
func (o *Outbox) Delivery(status wick.Status, chat wick.StreamID, seq int) wick.Delivery {
	switch i := seq - o.Saved; {
	case i < 0:
		return wick.DeliverySaved
	case Over(status):
		return wick.DeliveryFailed
	case i < len(o.Flight):
		return status.Delivery(chat, o.Flight[i])
	case status.Away:
		return wick.DeliveryAway
	default:
		return wick.DeliveryQueued
	}
}

// Over reports that a session will carry nothing more.
func Over(status wick.Status) bool { return status.State == wick.Ended || status.State == wick.Failed }
