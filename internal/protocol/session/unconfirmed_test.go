package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// loseProbes lets every packet through but those, so that no routine supply ends a stall.
func (w *world) loseProbes() {
	probe := false
	w.onPacket = func(message []byte) {
		kind, _, sealed, _ := unwrap(message)
		p, err := parseBody(w.source.keys.forward.open(kind, sealed), false)
		probe = err == nil && p.supply != nil && p.supply.Kind == supply.Probe
	}
	w.Filter = func(reply bool) bool { return reply || !probe }
}

// The view lists the restarted cell under its old shelves' names, and shows the new ones only later.
func TestAReplyResumesThoughTheViewIsLateToShowThatTheShelvesWereEmptied(t *testing.T) {
	bound := slices.Concat([]stage{timer(0, limits.RefillSpread)}, told)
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
		w.Shelf = "second"
		w.Publish()
		w.require(w.within(bound, arrived), "the reply did not arrive within the bound")
	}
}

func TestASourceRefillsOnceEveryShelfThatHadItsStockIsEmptied(t *testing.T) {
	for story, refills := range map[string]bool{
		"abc Abc ABc":              false,
		"abc Abc ABc ABC":          true,
		"abc Abc snapshot ABc ABC": false,
		"abc ... abc":              false,
		"abc ... ABC":              true,
	} {
		w := newWorld(t, 1, gentle().losing(0)).open()
		nodes := slices.Repeat([]sphinx.Ref{w.View.Service[0]}, 3)
		for _, names := range strings.Fields(story) {
			shelves := strings.Split(names, "")
			switch names {
			case "snapshot":
				w.source.keepalive.heard()
				continue
			case "...":
				shelves = make([]string, 3)
			}
			w.source.SetService(w.Now, nodes, shelves, w.View.Era)
		}
		w.require(w.source.keepalive.refillAt.IsZero() != refills, "%s: the source refills: %v", story, !refills)
	}
}

// Whole rounds of it are lost, or all the replies on it, for up to ten minutes. No view shows that.
func TestFirstAidGoesOnUntilASnapshotConfirmsIt(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 20 {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		forwards := seed%2 == 0
		w.Filter = func(reply bool) bool { return forwards && !reply }
		w.Crash(w.Rand.IntN(3), w.Rand.Perm(w.Relays), 0, time.Second)
		arrived := w.say(stream.Intake, id, 100)
		w.run(w.Uniform(2*time.Second, oneOf(w.Rand, time.Minute, 10*time.Minute)))
		w.loseProbes()
		w.require(w.within(toldAgain, arrived), "the reply did not arrive within the bound")
	}
}

func TestOnlyTheSnapshotOfFirstAidWaitsForTheShelves(t *testing.T) {
	for _, writes := range []bool{false, true} {
		w := newWorld(t, 1, gentle().losing(0))
		waits := 0
		w.onFlight = func(b *Batch) {
			if b.Wait > 0 {
				waits++
			}
		}
		id := w.open().chat(false)
		w.run(2 * time.Minute)
		w.Crash(1, w.Rand.Perm(w.Relays), 0, time.Second)
		w.run(4 * time.Second)
		if writes {
			w.say(stream.Intake, id, 100)
		}
		w.run(time.Minute)
		w.require(waits == 0 == writes, "%d flights waited; the editor wrote: %v", waits, writes)
	}
}
