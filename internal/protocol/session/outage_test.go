package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// The relays may fail too, and be back first, so that the loops return while the gateways still pass nothing.
func TestAReplyFollowsAnOutageOfAnyLengthThatTheAuthoritiesSee(t *testing.T) {
	t.Parallel()
	for seed := range max(*seeds/40, 40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.WatchForOutages()
		outage := w.Uniform(10*time.Second, oneOf(w.Rand, time.Minute, 15*time.Minute))
		w.Degrade(sim.GatewayTier, w.Rand.Perm(w.Gateways), 1, outage)
		w.Degrade(1, w.Rand.Perm(w.Relays), 1, w.Uniform(0, outage))
		w.carrying = map[BlockID]bool{}
		arrived := w.say(stream.Intake, id, oneOf(w.Rand, 100, 60_000))
		w.run(outage)
		w.require(w.until(3*unloaded(w.View), w.resumed(arrived)), "the reply has not come")
	}
}

// As when the gateways drop only the authorities' probes.
func TestRepliesGoOnThroughAFalseOutage(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.Outage = true
		w.Publish()
		for range 20 {
			w.require(w.until(time.Minute, w.say(stream.Intake, id, 20_000)), "a reply has not come")
		}
	}
}

// Whoever can move the word to and fro must not be able to make sources send, or to tell them apart.
func TestAnOutageMakesASourceSendNothing(t *testing.T) {
	sent := func(flickers bool) tally {
		w := newWorld(t, 1, gentle()).open()
		w.run(2 * time.Minute)
		w.tally = tally{}
		for range 100 {
			w.Outage = flickers && !w.Outage
			w.Publish()
			w.run(3 * time.Second)
		}
		return w.tally
	}
	calm := sent(false)
	flickering := sent(true)
	if calm != flickering {
		t.Errorf("it sent %+v, and not %+v", flickering, calm)
	}
}

// Half of a layer is dead and the rest passes nothing, so each message takes many blocks, and the source counts on them all.
func TestABurstThatBeginsInAnOutageLeavesHalfAStockForItsEnd(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.WatchForOutages()
		w.Crash(1, w.Rand.Perm(w.Relays)[:w.Relays*5/9], time.Second, time.Minute)
		w.Degrade(1, w.Rand.Perm(w.Relays), 1, time.Minute)
		w.run(15 * time.Second)
		for range 8 {
			w.say(stream.Intake, id, 500)
			w.run(600 * time.Millisecond)
		}
		w.run(30 * time.Second)
		w.require(w.intake.Stock() >= w.config.Capacity/outageShare, "%d blocks are left", w.intake.Stock())
	}
}
