package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// loseBurst has a source at rest sent more replies than its stock can carry, and lets none through from then on.
func (w *world) loseBurst() (arrived func() bool) {
	id := w.chat(false)
	w.run(2 * time.Minute)
	w.Filter = func(reply bool) bool { return !reply }
	for range w.config.Capacity {
		arrived = w.say(stream.Intake, id, 100)
	}
	return arrived
}

// The first four tries are all lost once in 5,000 times.
func TestALostBurstIsFollowedByFiveTriesWithinTwentyRoundTrips(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	w.loseBurst()
	w.Filter = func(bool) bool { return false }
	tries := 0
	w.onFlight = func(*Batch) { tries++ }
	w.run(18 * unloaded(w.View))
	w.require(tries >= 5, "the intake tried %d times", tries)

	w = newWorld(t, 1178, gentle()).open()
	arrived := w.loseBurst()
	w.run(time.Second)
	w.Filter = nil
	w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
}

// The view lists the gateways again two seconds before replies get through them.
func TestABurstThatDiesWithTheGatewaysLeavesBlocksToAskWith(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle()).open()
		arrived := w.loseBurst()
		w.Loss = 0
		w.Crash(sim.GatewayTier, w.Rand.Perm(w.Gateways), 2*time.Second, 6*time.Second)
		w.run(8 * time.Second)
		w.Filter = nil
		w.require(w.until(5*unloaded(w.View), arrived), "the reply has not come")
	}
}

// The source is in its grace period, and counts on the blocks that are left.
func TestABurstDoesNotTakeAllThatALostSiteHasLeft(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, threeSites()).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(bool) bool { return false }
		w.run(15 * time.Second)
		w.CrashSite(0, 0, time.Hour)
		w.run(time.Second)
		for range w.config.Capacity {
			w.say(stream.Intake, id, 100)
		}
		tries := 0
		w.onFlight = func(*Batch) { tries++ }
		w.run(31 * time.Second)
		w.require(tries >= 3, "the intake tried %d times", tries)
	}
}

func TestAStockLastsThroughFiveMinutesOfAnOutageBeyondTheRelays(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Loss = 0
		w.Filter = func(bool) bool { return false }
		arrived := w.say(stream.Intake, id, 100)
		w.run(5 * time.Minute)
		w.Filter = func(reply bool) bool { return reply } // no probe helps
		w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
	}
}

// A lossy way would have each session spend all that it has kept.
func TestTheFirstLoopsAfterAnOutageDoNotMakeTheWayLossy(t *testing.T) {
	var l Lookout
	l.watch()
	l.loop(6*beatsPerTrip, 0, 0)
	if l.loop(2*beatsPerTrip, 4, 0) > 0 {
		t.Error("the way is lossy")
	}
}

func TestKnocksLeaveAPartOfTheRationForSupplies(t *testing.T) {
	t.Parallel()
	c := gentle()
	c.KeyLifetime = 24 * time.Hour
	w := newWorld(t, 1, c).open()
	id := w.chat(false)
	w.Filter = func(reply bool) bool { return !reply }
	w.say(stream.Source, id, 100)
	w.until(24*time.Hour, func() bool { return w.tally.issued > 8600 })
	attempts := 0
	w.onFlight = func(*Batch) { attempts++ }
	w.run(time.Hour)
	w.require(attempts >= 80, "the intake had blocks to answer on %d times in an hour", attempts)
}
