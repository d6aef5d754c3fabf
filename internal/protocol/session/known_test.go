package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/sim"
)

// With no majority of the authorities, or if they drop only some packets, dead relays stay in the view.
func TestAReplyResumesThoughMostListedRelaysAreDead(t *testing.T) {
	if known.Bug(t, "403", "the reply has not come") {
		return
	}
	for seed := range uint64(5) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		for layer := range sim.GatewayTier {
			w.Crash(layer, w.Rand.Perm(w.Relays)[3:], 24*time.Hour, 48*time.Hour)
		}
		w.require(w.until(10*time.Minute, w.say(stream.Intake, id, 100)), "with three live relays in each layer, the reply has not come")
	}
}

// Nothing passes the source's gateways for ten minutes, while the relays work and no view shows it. The intake has spent all that it may.
func TestAReplyResumesWithinTwentyRoundTripsOfALongOutageBeyondTheRelays(t *testing.T) {
	if known.Bug(t, "930", "the reply has not come") {
		return
	}
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.Filter = func(bool) bool { return false }
		arrived := w.say(stream.Intake, id, 100)
		w.run(10 * time.Minute)
		w.Filter = nil
		w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
	}
}

// Every desk has lost the session's blocks, and no view shows that the shelves were emptied.
func TestAReplyResumesThoughNoViewShowsThatItsBlocksWereLost(t *testing.T) {
	if known.Bug(t, "3741", "the reply has not come") {
		return
	}
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle().losing(0))
		w.Shelf = "first"
		id := w.open().chat(false)
		w.crashSource(0) // so that it has never seen another name
		w.run(2 * time.Minute)
		w.loseProbes()
		w.shelfVoid = true
		w.restartWitnessed(time.Second)
		w.run(10 * time.Second)
		w.require(w.intake.Stock() == 0, "the intake has %d blocks", w.intake.Stock())
		arrived := w.say(stream.Intake, id, 100)
		w.require(w.until(limits.RefillSpread+20*unloaded(w.View), arrived), "the reply has not come")
	}
}
