package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
)

func TestEveryCapacityCarriesBulkAndThenRests(t *testing.T) {
	for _, capacity := range []int{limits.MinCapacity, 1000, limits.MaxCapacity} {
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
	w.say(stream.Intake, bulk, limits.BulkWindow)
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

// A receipt carries a lost message in its spare room, but on two blocks, which may be lost as well.
func TestAReceiptDoesNotPutOffARepair(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.Loss = 0
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(reply bool) bool { return !reply }
	w.tally = tally{}
	due := w.intake.expected(w.View) + slack
	w.say(stream.Intake, id, 100)
	w.After(due-time.Second, func() {
		w.intake.Ask(w.Now)
		w.flushIntake()
	})
	w.run(due + 100*time.Millisecond)
	w.require(w.tally.spent[ForControl] > 0 && w.tally.spent[ForRepair] > 0, "blocks were spent as %v", w.tally.spent)
}

func TestRepairsAreQuickAgainSoonAfterAJam(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	exchange := func() {
		w.say(stream.Intake, id, 100)
		w.require(w.until(eventually, w.idle), "the message was never acknowledged")
	}
	w.Queue = 8 * time.Second
	for range 20 {
		exchange()
	}
	jammed := w.intake.expected(w.View)
	w.Queue = 0
	w.run(time.Minute)
	exchange()
	after := w.intake.expected(w.View)
	w.require(jammed > 12*time.Second && after < jammed/2, "the intake plans with %v in the jam, and %v after it", jammed, after)
}

// The welcome is lost, and the middle layer comes back with new keys. Each later hello says which blocks died with it.
func TestAnOpeningIsNotWelcomedOnDeadBlocks(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, lossy().losing(0))
		w.Filter = func(reply bool) bool { return !reply }
		w.run(15 * time.Second)
		w.require(w.intake != nil && w.intake.Stock() > 0, "the intake has no blocks from before the outage")
		relays := make([]int, lossy().Relays)
		for i := range relays {
			relays[i] = i
		}
		w.Crash(1, relays, 0, 2*time.Second)
		w.run(2 * time.Second)
		w.Filter = nil
		w.tally = tally{}
		w.require(w.until(5*time.Minute, w.source.Welcomed), "it was never welcomed")
		w.require(w.tally.spent[ForControl] == minCopies, "its welcome took %d blocks", w.tally.spent[ForControl])
	}
}
