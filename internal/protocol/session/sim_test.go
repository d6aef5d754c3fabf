package session

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

const usualSeeds = 2000

var (
	seeds   = flag.Uint64("seeds", usualSeeds, "how many seeds TestSimulation runs")
	oneSeed = flag.Uint64("seed", 0, "replay this seed of TestSimulation alone")
)

// TestSimulation drives both ends through loss, duplication, reordering and crashes. The world
// checks promises 1 to 4 and 6 after every step, and the end of each run checks promise 5.
func TestSimulation(t *testing.T) {
	if *oneSeed != 0 {
		simulate(t, *oneSeed)
		return
	}
	const groups = 16
	for group := range uint64(groups) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			for seed := 1 + group; seed <= *seeds; seed += groups {
				simulate(t, seed)
			}
		})
	}
}

// The other simulations' sources have chosen fast uploads, which a real one seldom has.
func TestSimulationAtTheDefaultPace(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 8 {
		simulateWith(t, seed, func(w *world) {
			w.gentle = true
			w.crashSource(0)
		})
	}
}

func TestSimulationReplays(t *testing.T) {
	for seed := range uint64(20) {
		first := simulate(t, seed)
		second := simulate(t, seed)
		if first.tally != second.tally || !first.Now.Equal(second.Now) {
			t.Errorf("seed %d gave two runs: %+v and %+v", seed, first.tally, second.tally)
		}
	}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// eventually bounds the waits that no promise puts a figure on.
const eventually = 6 * time.Minute

func simulate(t *testing.T, seed uint64) *world { return simulateWith(t, seed, func(*world) {}) }

// simulateWith lets prepare change the world before anything has happened in it.
func simulateWith(t *testing.T, seed uint64, prepare func(*world)) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(t, seed, conditions{sim.Conditions{
		Relays: oneOf(r, 1, 3, 10), Gateways: oneOf(r, 2, 3),
		Hold: oneOf(r, 50*time.Millisecond, 450*time.Millisecond), KeyLifetime: oneOf(r, time.Minute, time.Hour),
		Duplicate: oneOf(r, 0, 0.3), Dawdle: oneOf(r, 0, 0.05),
	}, settings{
		constant: r.IntN(20) == 0, early: seed%2 == 0,
		config: IntakeConfig{Capacity: oneOf(r, 4, 16, 64, 300), BlocksPerReply: oneOf(r, 0, 0, 2)},
	}}.losing(oneOf(r, 0, 0.1, 0.25)))
	prepare(w)

	const storm = time.Minute
	for range r.IntN(40) {
		w.After(w.Uniform(0, storm), w.act)
	}
	for range r.IntN(8) {
		w.After(w.Uniform(0, storm), w.misfortune)
	}
	w.run(storm + 30*time.Second)

	// Promise 5: all is well again, and a reply gets through.
	w.Loss = 0
	w.Dawdle = 0
	w.require(w.until(eventually, func() bool { return w.mux(stream.Intake) != nil }), "the session never opened")
	s, err := w.intake.Streams.Open(false)
	w.require(err == nil, "opening a stream: %v", err)
	w.carrying = map[BlockID]bool{}
	arrived := w.say(stream.Intake, s.ID(), 100)
	deadline := w.Now.Add(eventually)
	w.require(w.within(untold, w.resumed(arrived)), "the reverse streams did not resume within the bound")
	w.require(w.until(deadline.Sub(w.Now), arrived), "the reverse stream stalled")
	w.require(w.until(time.Hour, w.idle), "bytes were never delivered")
	w.checkComplete()

	// Every stream ends, and then the session does, at both ends.
	w.require(w.until(time.Hour, w.closeStreams), "streams never finished")
	if r.IntN(2) == 0 {
		w.source.Close()
	} else {
		w.intake.Close()
	}
	w.FlushSource()
	w.flushIntake()
	w.require(w.until(eventually, w.source.Finished), "the source never finished")
	w.require(w.source.Cause() == Closed || w.source.Cause() == Unknown, "the source ended as %v", w.source.Cause())
	w.require(w.until(eventually, func() bool { return w.intake == nil || w.intake.Finished(w.Now) }), "the intake never finished")
	for side, p := range w.ends {
		for key := range p.disk {
			shelved := stream.Side(side) == stream.Intake && strings.HasPrefix(key, shelfPrefix)
			w.require(len(key) == 1 || shelved, "end %d left the chunk %s on its disk", side, key)
		}
	}
	return w
}

// act has one of the applications do something.
func (w *world) act() {
	side := stream.Side(w.Rand.IntN(2))
	m := w.mux(side)
	if m == nil {
		return
	}
	if len(m.Streams()) == 0 || w.Rand.IntN(6) == 0 {
		if _, err := m.Open(w.Rand.IntN(3) == 0); err != nil {
			return
		}
	}
	switch s := oneOf(w.Rand, m.Streams()...); w.Rand.IntN(20) {
	case 0, 1:
		s.CloseWrite()
	case 2:
		s.Close()
	case 3:
		s.Reset()
	default:
		w.write(side, s, 1+w.Rand.IntN(oneOf(w.Rand, 10, 300, 300, 3000, 3000, 20_000, 150_000)))
	}
	w.flush(side)
	if w.Rand.IntN(10) == 0 {
		w.After(w.Uniform(0, 15*time.Millisecond), func() { w.crashIntake(time.Second) }) // in mid-commit
	}
}

// misfortune breaks something for up to 20 s.
func (w *world) misfortune() {
	outage := w.Uniform(0, 20*time.Second)
	switch w.Rand.IntN(6) {
	case 0:
		w.crashSource(outage)
	case 1:
		w.crashIntake(outage)
	case 2:
		w.Isolate(outage)
	case 3:
		w.tight = true
		w.After(outage, func() { w.tight = false })
	default:
		tier := w.Rand.IntN(sim.Tiers)
		nodes := w.Rand.Perm(w.Width(tier))
		w.Crash(tier, nodes[:1+w.Rand.IntN(len(nodes))], w.Uniform(0, 12*time.Second), outage)
	}
}

// checkComplete checks that nothing was skipped in a stream that neither end gave up on.
func (w *world) checkComplete() {
	w.require(w.source.Cause() == Running && w.intake.Cause() == Running, "the session ended: %v, %v", w.source.Cause(), w.intake.Cause())
	for side := range stream.Side(2) {
		for _, s := range w.mux(side).Streams() {
			if status := s.Status(); !status.Reset && !status.Refused {
				written := len(w.ends[side].ledger(s.ID()).written)
				got := w.ends[1-side].ledger(s.ID()).saved.received
				w.require(uint64(written) == got, "stream %d delivered %d of %d bytes", s.ID(), got, written)
			}
		}
	}
}

// closeStreams half-closes whatever is open, and reports whether no stream is left.
func (w *world) closeStreams() bool {
	for side := range stream.Side(2) {
		streams := w.mux(side).Streams()
		if at := slices.IndexFunc(streams, func(s *stream.Stream) bool { return !s.Status().Closed }); at >= 0 {
			streams[at].CloseWrite()
			w.flush(side)
		}
	}
	return len(w.source.Streams.Streams())+len(w.intake.Streams.Streams()) == 0
}
