package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// These are incidents that other mix networks have reported, replayed against this protocol. Those
// of the packet format and of the relays are with their packages.

// Nym 3627 and 1832: the recipient spends its last block, and has none left to ask for more.
func TestIncidentNoBlockLeftToAskWith(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(reply bool) bool { return !reply }
	var arrived func() bool
	for w.intake.Stock() >= minCopies {
		w.intake.reserve.lift() // or the stock would never run dry
		arrived = w.say(stream.Intake, id, 100)
	}
	w.run(time.Second)
	w.Filter = nil
	w.require(w.until(limits.ProbeEvery+2*time.Minute, arrived), "an empty intake was never refilled")
}

// HOPR 8224: under loss, an estimate of the stock drifts from the truth until the session dies.
func TestIncidentEstimateDrifts(t *testing.T) {
	w := newWorld(t, 2, lossy()).open()
	id := w.chat(false)
	for range 600 {
		w.say(stream.Intake, id, 100)
		w.run(w.Exponential(2 * time.Second))
	}
	w.require(w.until(time.Minute, w.idle), "the session died")
	w.run(3 * time.Minute)
	w.require(w.intake.Stock() >= 48 && w.source.Stock() >= 48, "the stock is %d, and believed to be %d", w.intake.Stock(), w.source.Stock())
	w.require(w.tally.starved == 0, "%d messages waited for a block", w.tally.starved)
}

// HOPR 8342: blocks through a dead relay look like a full stock, so nothing replaces them.
func TestIncidentDeadRelayLooksLikeFullStock(t *testing.T) {
	c := lossy().losing(0)
	c.Relays = 4
	w := newWorld(t, 3, c).open()
	id := w.chat(false)
	w.Crash(1, []int{0, 1, 2}, 2*time.Second, time.Hour)
	w.run(2 * time.Minute)
	w.tally = tally{}
	w.require(w.until(10*time.Second, w.say(stream.Intake, id, 100)), "the reply was lost")
	w.require(w.tally.spent[ForRepair] == 0 && w.tally.spent[ForData] == minCopies, "dead blocks were spent: %v", w.tally.spent)
}

// HOPR 8345: planning anew after a change wrecks a session that was healthy.
func TestIncidentReplanningWrecksHealthySession(t *testing.T) {
	w := newWorld(t, 4, lossy().losing(0)).open()
	id := w.chat(false)
	w.tally = tally{}
	for i := range 40 {
		w.Crash(i%sim.GatewayTier, []int{i}, 0, time.Second) // the view never rests
		w.run(2 * time.Second)
		w.require(w.until(10*time.Second, w.say(stream.Intake, id, 100)), "message %d was held up", i)
	}
	w.require(w.tally.starved == 0 && w.tally.issued < 40*16, "%d starved, %d blocks issued", w.tally.starved, w.tally.issued)
}

// HOPR 8350: one packet that waits for a block stalls all behind it. Here nothing ever waits:
// a starved session only says so, sets no timer, and goes on receiving.
func TestIncidentStarvedReplyStallsTheRest(t *testing.T) {
	w := newWorld(t, 5, lossy().losing(0)).open()
	id := w.chat(false)
	w.Filter = func(reply bool) bool { return !reply }
	for !w.intake.Starved() {
		w.say(stream.Intake, id, 3000)
	}
	w.require(w.until(time.Minute, w.say(stream.Source, id, 100)), "the source's message was held up")
}

// HOPR 8417: the blocks that an upload uses push out the keys of blocks that are still live.
// The world fails if a live key is dropped, or if credentials pass 16 KiB.
func TestIncidentUploadEvictsLiveKeys(t *testing.T) {
	c := lossy()
	c.Dawdle = 0.02
	w := newWorld(t, 6, c).open()
	chat := w.chat(false)
	done := w.upload(w.chat(true), 8<<20)
	for !done() {
		w.require(w.until(time.Minute, w.say(stream.Intake, chat, 100)), "the upload starved the chat")
		w.require(w.until(time.Minute, w.say(stream.Source, chat, 100)), "the upload held up the chat")
	}
	w.require(w.tally.starved == 0, "%d messages waited for a block", w.tally.starved)
}
