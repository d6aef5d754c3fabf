package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
)

func TestEveryCapacityCarriesBulkAndThenRests(t *testing.T) {
	for _, capacity := range []int{supply.MinCapacity, 1000, supply.MaxCapacity} {
		c := lossy().losing(0)
		c.config.Capacity = capacity
		w := newWorld(t, 1, c).open()
		w.require(w.until(10*time.Minute, w.say(stream.Intake, w.chat(true), 30_000)), "no bulk at a capacity of %d", capacity)
		w.run(5 * time.Minute)
		w.tally = tally{}
		w.run(10 * time.Minute)
		w.require(w.tally.spent[ForControl] < 50, "%d receipts in ten quiet minutes at a capacity of %d", w.tally.spent[ForControl], capacity)
	}
}

// Replies that are full of a download must still have room to acknowledge.
func TestDownloadDoesNotCrowdOutReceipts(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	chat := w.chat(false)
	bulk := w.chat(true)
	w.say(stream.Intake, bulk, stream.BulkWindow)
	w.run(2 * time.Second)
	for range 5 {
		w.say(stream.Source, chat, 100)
		s := w.source.Streams.Stream(chat)
		w.require(w.until(8*time.Second, func() bool { return s.Status().Acked == s.Status().Written }), "a message waited for its receipt")
	}
}

// A knock supplies nothing to an intake that has the session, so it must leave slots that do.
func TestKnocksLeaveEveryOtherSlot(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.run(time.Minute)
	w.source.Reconnected(w.Now)
	knocked := false
	knocks := 0
	for now := w.Now; now.Sub(w.Now) < 10*time.Minute; now = now.Add(20 * time.Second) {
		w.source.Flush(now)
		if message := w.source.Slot(now); message != nil {
			w.require(!knocked || message[0] != kindHello, "two knocks in a row")
			knocked = message[0] == kindHello
			if knocked {
				knocks++
			}
		}
	}
	w.require(knocks > 0, "the source never knocked")
}

// A knock's ID is the sender's own choice, where a hello's is a hash.
func TestKnockOpensNoSession(t *testing.T) {
	w := newWorld(t, 1, lossy())
	_, err := Accept(w.Now, w.View, &w.config, &Hello{ID: ID{1}, Knock: true, offer: w.source.offer.PublicKey().Bytes()})
	w.require(err == ErrForged, "accepting a knock: %v", err)
}
