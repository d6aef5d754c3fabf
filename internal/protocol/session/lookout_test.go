package session

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// blackOut writes a reply, lets nothing pass either way for so long, and returns as that ends. No view shows it.
func (w *world) blackOut(outage time.Duration, size int) (arrived func() bool) {
	id := w.chat(false)
	w.Filter = func(bool) bool { return false }
	w.loopsLost = true
	arrived = w.say(stream.Intake, id, size)
	w.run(outage)
	w.Filter = nil
	w.loopsLost = false
	return arrived
}

func TestAReplyResumesWithinTwentyRoundTripsOfALongOutageThatNoViewShows(t *testing.T) {
	var waits []time.Duration
	for seed := range max(*seeds/10, 40) {
		w := newWorld(t, seed, gentle()).open()
		arrived := w.blackOut(10*time.Minute, 100)
		mended := w.Now
		w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
		waits = append(waits, w.Now.Sub(mended))
	}
	slices.Sort(waits)
	t.Logf("p50 %v, p99 %v, most %v", waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}

// With no random loss. Where holds are short, a probe's timer is hundreds of round trips.
func TestResumingAfterAnOutageOfTheRelaysGoesByRoundTripsAndNoTimer(t *testing.T) {
	for seed := range max(*seeds/10, 60) {
		c := lossy().losing(0)
		c.config.Capacity = []int{16, 64, 192}[seed%3]
		c.Hold = []time.Duration{c.Hold, 50 * time.Millisecond}[seed/3%2]
		w := newWorld(t, seed, c).open()
		arrived := w.blackOut(w.Uniform(time.Second, oneOf(w.Rand, time.Minute, 20*time.Minute)), 100)
		w.require(w.until(8*unloaded(w.View)+2*slack, arrived), "the reply has not come")
	}
}

// As when the last layer cannot reach one node of a cell, whose packets come by the others.
func TestRepliesGoOnThoughNoLoopComesBack(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, gentle()).open()
		w.blackOut(time.Minute, 100)
		w.loopsLost = true
		id := w.chat(false)
		for range 50 {
			w.require(w.until(2*time.Minute, w.say(stream.Intake, id, 2000)), "a reply has not come")
		}
	}
}

func TestAFewLoopsDoNotShowThatTheWayIsOpen(t *testing.T) {
	var l Lookout
	if loops, _ := l.Beat(0); loops > 0 {
		t.Error("it sends a loop that nobody has asked for")
	}
	l.watch()
	for range closedAfter + 1 {
		l.Beat(0)
	}
	for i := range 100 {
		if loops, beat := l.Beat(0); loops == 0 || i%4 == 0 && l.Back(beat) {
			t.Fatal("it has stopped watching, with a loop back in one beat of four")
		}
	}
	l.loop(openAt, 1, 0)
	if l.opened() != 1 {
		t.Error("it has not seen the way open")
	}
	l.loop(3*beatsPerTrip, 1, 0)
	if loops, _ := l.Beat(0); loops > 0 {
		t.Error("it goes on sending loops")
	}
}

// loop has one loop in so many come back, or none, so many beats after it left. It returns for how many beats that showed a loss.
func (l *Lookout) loop(beats, oneIn int, after uint32) (lossy int) {
	const listed = 0.55 // half of all loops
	sent := 0
	for range beats {
		_, beat := l.Beat(listed)
		for range l.meter.counts[after].sent {
			sent++
			if oneIn > 0 && sent%oneIn == 0 {
				l.Back(beat - after)
			}
		}
		if l.measured() > 0 {
			lossy++
		}
	}
	return lossy
}

// The last layer's links to the gateways may come back after the others, and no loop takes those.
func TestLoopsThatComeBackEarlyDoNotCostTheWholeStock(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.run(time.Minute)
		arrived := w.blackOut(20*time.Second, 60_000)
		w.Filter = func(bool) bool { return false }
		w.run(6 * time.Second)
		w.Filter = nil
		w.require(w.until(8*unloaded(w.View), arrived), "the reply has not come")
	}
}

// The last layer cannot reach this node, so its loops will never show that a second, short outage has ended.
func TestASourceThatIsHeardWhileLoopsAreLostIsNotKeptWaitingForThem(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.loopsLost = true
		w.config.Lookout.watch()
		w.run(2 * time.Minute)
		id := w.chat(false)
		w.Filter = func(bool) bool { return false }
		arrived := w.say(stream.Intake, id, 60_000)
		w.run(6 * time.Second)
		w.Filter = nil
		w.require(w.until(8*unloaded(w.View), arrived), "the reply has not come")
	}
}

// After the loops, the reserve's pairs go quickly. Here the gateways' links are back only once two have gone.
func TestAPairIsLeftForGatewaysThatComeBackLate(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.run(time.Minute)
		arrived := w.blackOut(30*time.Second, 60_000)
		w.Filter = func(bool) bool { return false }
		w.run(8 * time.Second)
		w.Filter = nil
		w.require(w.until(8*unloaded(w.View), arrived), "the reply has not come")
	}
}

// The last layer cannot reach this node, and the outage begins before its lookout has found that out.
func TestAShortReplyFollowsAShortOutageThoughNoLoopComesBack(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle()).open()
		arrived := w.blackOut(30*time.Second, 100)
		w.loopsLost = true
		w.require(w.until(12*unloaded(w.View), arrived), "the reply has not come")
	}
}

// The last layer cannot reach this node, so its loops never show that the outage has ended.
func TestALongReplyFollowsAShortOutageThoughNoLoopComesBack(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.run(time.Minute)
		arrived := w.blackOut(20*time.Second, 60_000)
		w.loopsLost = true
		w.require(w.until(10*unloaded(w.View), arrived), "the reply has not come")
	}
}
