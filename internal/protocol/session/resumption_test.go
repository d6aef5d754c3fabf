package session

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// This file holds the code to promise 5 as docs/resumption.md derives it. Slots and holds are
// random, so a bound is not one duration but a list of stages, each of which lasts exactly as long
// as it does in that run. The figures are written out, so that a change of constant fails here.

// A stage runs the world for its length, and reports whether done came true meanwhile.
type stage func(w *world, done func() bool) bool

var (
	// told bounds the wait once a source with nothing of its own to send knows of the trouble.
	told = []stage{slots(2), crossing, timer(0, time.Second), commit, crossing}
	// toldBusy is the same for a source whose own messages compete for its slots.
	toldBusy = slices.Concat([]stage{slots(4)}, told)
	// toldAgain is each further attempt, if packets are lost at random.
	toldAgain = slices.Concat([]stage{timer(6, 0)}, toldBusy)
	// toldAfterMore is for several faults. Word of the last may not restart a round that an earlier one swallowed.
	toldAfterMore = slices.Concat([]stage{timer(2, 0)}, told)
	// untold bounds the wait if nothing tells the source.
	untold = []stage{crossing, receipts, timer(0, 90*time.Second), slots(2), crossing, timer(2, time.Second), commit, crossing}
)

// slots waits for the source's next n slots.
func slots(n int) stage {
	return func(w *world, done func() bool) bool {
		last := w.tally.slots + n
		w.until(time.Hour, func() bool { return done() || w.tally.slots >= last })
		return done()
	}
}

// receipts waits for as many slots as the source acknowledges a reply in.
func receipts(w *world, done func() bool) bool { return slots(w.source.copies())(w, done) }

// crossing waits for the packets that are now in flight.
func crossing(w *world, done func() bool) bool { return w.until(max(w.Landing.Sub(w.Now), 0), done) }

// commit waits for the intake's batches that are now on their way to the disk.
func commit(w *world, done func() bool) bool {
	return w.until(max(w.commitAt.Sub(w.Now), 0)+time.Millisecond, done)
}

// timer waits for so many of the round trips that the ends plan with, and a fixed time.
func timer(roundTrips, fixed time.Duration) stage {
	return func(w *world, done func() bool) bool {
		return w.until(roundTrips*max(w.source.expected(w.View), w.intake.expected(w.View))+fixed, done)
	}
}

func (w *world) within(bound []stage, done func() bool) bool {
	return slices.ContainsFunc(bound, func(s stage) bool { return s(w, done) })
}

// resumed returns a function that reports whether a message has arrived, or any other reply of
// data that was sent since w.carrying was made. A message can have to wait its turn behind those.
func (w *world) resumed(arrived func() bool) func() bool {
	return func() bool {
		for id := range w.carrying {
			if w.opened[id] {
				return true
			}
		}
		return arrived()
	}
}

// A stall breaks the way back, calls write while it is broken, and returns as it is mended.
type stall struct {
	told  bool
	cause func(w *world, outage time.Duration, write func())
}

var stalls = map[string]stall{
	"a layer dies, and one relay returns": {true, func(w *world, outage time.Duration, write func()) {
		layer := w.Rand.IntN(sim.GatewayTier)
		all := w.Rand.Perm(w.Relays)
		noticed := w.Uniform(0, 12*time.Second)
		w.Crash(layer, all[1:], noticed, 24*time.Hour)
		w.Crash(layer, all[:1], noticed, noticed+outage)
		write()
		w.run(noticed + outage)
	}},
	"the source is cut off": {true, func(w *world, outage time.Duration, write func()) {
		w.Isolate(outage)
		write()
		w.run(outage)
	}},
	"the source restarts": {true, func(w *world, outage time.Duration, write func()) {
		write()
		w.crashSource(outage)
		w.run(outage)
	}},
	"replies vanish until the intake has backed off": {false, func(w *world, outage time.Duration, write func()) {
		w.Filter = func(reply bool) bool { return !reply }
		write()
		w.run(outage)
		w.Filter = nil
	}},
	"everything vanishes, both ways": {false, func(w *world, outage time.Duration, write func()) {
		w.Filter = func(bool) bool { return false }
		write()
		w.run(outage)
		w.Filter = nil
	}},
	"the intake loses its blocks, and no view shows it": {false, func(w *world, outage time.Duration, write func()) {
		w.crashIntake(outage)
		w.config.Era++
		w.run(outage)
		write()
	}},
	"the intake comes back with no blocks": {false, func(w *world, outage time.Duration, write func()) {
		w.restoreIntake(outage)
		w.run(outage)
		write()
	}},
}

// stalled returns a world that has just been mended, and whether its stalled message has arrived.
func (s stall) stalled(t testing.TB, seed uint64, c conditions, busy bool) (w *world, arrived func() bool) {
	w = newWorld(t, seed, c).open()
	id := w.chat(false)
	w.run(w.Uniform(0, 2*time.Minute))
	s.cause(w, w.Uniform(time.Second, oneOf(w.Rand, 20*time.Second, 20*time.Minute)), func() {
		arrived = w.say(stream.Intake, id, 1+w.Rand.IntN(3000))
		if busy {
			w.say(stream.Source, id, 100_000)
		}
	})
	return w, arrived
}

func TestResumesWithinTheHardBound(t *testing.T) {
	for name, s := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds / 20 {
				c := lossy()
				busy := seed%3 == 0
				c.Loss = 0 // though the view may still say otherwise
				c.ListedLoss = []float64{0, c.ListedLoss}[seed/3%2]
				c.config.Capacity = []int{4, 16, 64, 192}[seed/6%4]
				c.Hold = []time.Duration{c.Hold, 50 * time.Millisecond}[seed/24%2]
				bound := untold
				if s.told && busy {
					bound = toldBusy
				} else if s.told {
					bound = told
				}
				w, arrived := s.stalled(t, seed, c, busy)
				w.require(w.within(bound, arrived), "the message did not arrive within the bound")
			}
		})
	}
}

// TestResumesWithinTheQuantile loses a tenth of all packets at each hop. With -v it prints the waits.
func TestResumesWithinTheQuantile(t *testing.T) {
	const (
		attempts = 6
		miss     = 0.01
	)
	for name, s := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bound := slices.Repeat(untold, attempts)
			if s.told {
				bound = slices.Concat(told, slices.Repeat(toldAgain, attempts-1))
			}
			var waits []float64
			late := 0
			for seed := range *seeds / 10 {
				w, arrived := s.stalled(t, seed, lossy(), false)
				mended := w.Now
				if !w.within(bound, arrived) {
					late++
				}
				w.require(w.until(time.Hour, arrived), "the message never arrived")
				waits = append(waits, w.Now.Sub(mended).Seconds())
			}
			if float64(late) > miss*float64(len(waits)) {
				t.Errorf("%d of %d took more than %d attempts", late, len(waits), attempts)
			}
			slices.Sort(waits)
			at := func(q float64) string { return fmt.Sprintf("%.1f s", waits[int(math.Ceil(q*float64(len(waits))))-1]) }
			t.Logf("%s: p50 %s, p99 %s, most %s; %d of %d late", name, at(0.5), at(0.99), at(1), late, len(waits))
		})
	}
}
