// Package ledger is how both ends of the tip line keep a conversation in a
// session's records: a head, a numbered log, and an index of the ids that
// senders gave. Everything is changed inside one [wick.Tx], so a crash finds
// all of a step or none of it.
package ledger

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"

	"example.org/wick"
)

// The records' keys and prefixes.
const (
	Head = "head/"
	Log  = "log/"
	IDs  = "id/"
)

// Key names the log's entry at a position. Keys sort as positions do.
func Key(position int) string { return fmt.Sprintf("%s%08x", Log, position) }

// Get decodes a record into v, and reports whether there was one.
func Get(tx *wick.Tx, key string, v any) (bool, error) {
	b := tx.Get(key)
	if b == nil {
		return false, nil
	}
	return true, json.Unmarshal(b, v)
}

// Entry decodes the log's entry at a position into v.
func Entry(tx *wick.Tx, position int, v any) error {
	return json.Unmarshal(tx.Get(Key(position)), v)
}

// Put encodes v as a record.
func Put(tx *wick.Tx, key string, v any) {
	b, _ := json.Marshal(v) // records are plain structs, which always encode
	tx.Put(key, b)
}

// Tie notes the position of the entry that a sender gave an id to.
func Tie(tx *wick.Tx, id string, position int) {
	if id != "" {
		tx.Put(idKey(id), strconv.AppendInt(nil, int64(position), 10))
	}
}

// Find returns the position that an id is tied to.
func Find(tx *wick.Tx, id string) (position int, ok bool) {
	position, err := strconv.Atoi(string(tx.Get(idKey(id))))
	return position, err == nil
}

func idKey(id string) string {
	sum := sha256.Sum256([]byte(id)) // keys are not encrypted, and an id may be telling
	return fmt.Sprintf("%s%x", IDs, sum[:16])
}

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
