package session

import (
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/sim"
)

// Every disk is put back, with its shelf, and not by a restore. So the era stays the same.
func TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice(t *testing.T) {
	if known.Bug(t, 216) {
		return
	}
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	disk := maps.Clone(w.ends[stream.Intake].disk)
	w.intake.Ask(w.Now)
	w.flushIntake()
	w.run(2 * time.Second)
	w.restartIntake(time.Second)
	w.ends[stream.Intake].disk = disk
	w.run(time.Second + time.Millisecond)
	w.require(w.until(eventually, w.say(stream.Intake, id, 100)), "the reply never arrived")
}

// With no majority of the authorities, or if they drop only some packets, dead relays stay in the view.
func TestAReplyResumesThoughMostListedRelaysAreDead(t *testing.T) {
	if known.Bug(t, 403) {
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

// A burst of replies has been lost, with the whole stock, and nothing tells the quiet source.
func TestADryIntakeResumesWithinTwentyRoundTrips(t *testing.T) {
	if known.Bug(t, 405) {
		return
	}
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(reply bool) bool { return !reply }
		var arrived func() bool
		for w.intake.Stock() >= minCopies {
			arrived = w.say(stream.Intake, id, 100)
		}
		w.run(time.Second)
		w.Filter = nil
		w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
	}
}
