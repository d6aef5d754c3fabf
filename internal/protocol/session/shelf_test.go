package session

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
)

func TestWhatASuccessorFindsOnTheShelf(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.run(time.Minute)
	intake := &w.ends[stream.Intake]
	whole := make(Row, w.config.Capacity)
	for place := range whole {
		whole[place] = intake.disk[shelfKey(place)]
	}
	front := whole[:len(whole)/2]
	back := append(make(Row, len(front)), whole[len(front):]...)
	inherit := func(rows ...Row) (blocks, read int) {
		counted := func(yield func(Row) bool) {
			for read < len(rows) {
				read++
				if !yield(rows[read-1]) {
					return
				}
			}
		}
		return must.Get(RestoreIntake(w.Now, &w.config, w.source.ID(), intake.entries(), counted, nil))(t).Stock(), read
	}

	if blocks, read := inherit(front, front, back, whole); blocks != w.intake.Stock() || read != 3 {
		t.Errorf("%d copies gave %d blocks of %d", read, blocks, w.intake.Stock())
	}
	w.config.Era++
	if blocks, _ := inherit(whole); blocks > 0 {
		t.Errorf("%d blocks outlived a restore", blocks)
	}
	w.config.Era--

	// The source's next life uses the same numbers for other blocks.
	w.crashSource(time.Second)
	w.run(time.Minute)
	if blocks, _ := inherit(whole); blocks > 0 || w.intake.Stock() == 0 {
		t.Errorf("%d blocks outlived their source, and it has sent %d more", blocks, w.intake.Stock())
	}
}

func TestASuccessorThatFindsTooFewBlocksIsSentMore(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.run(time.Minute)
	w.onRestoring = func() {
		for place := range w.config.Capacity * 3 / 4 {
			delete(w.ends[stream.Intake].disk, shelfKey(place))
		}
	}
	w.crashIntake(time.Second)
	w.run(2 * time.Second)
	w.require(w.intake.Stock() <= w.config.Capacity/4, "it found %d blocks", w.intake.Stock())
	w.require(w.until(12*time.Second, func() bool { return w.intake.Stock() > w.config.Capacity*3/4 }), "it had to wait for a probe")
}

// Each new owner finds its row as it was at some earlier takeover, in some of its places.
func TestSimulationWithAnOldShelf(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 8 {
		simulateWith(t, seed, func(w *world) {
			earlier := []map[string][]byte{{}}
			w.onRestoring = func() {
				disk := w.ends[stream.Intake].disk
				old := earlier[w.Rand.IntN(len(earlier))]
				earlier = append(earlier, maps.Clone(disk))
				for _, place := range slices.Collect(maps.Keys(disk)) {
					if place[:1] == shelfPrefix && (seed+uint64(place[len(place)-1]))%3 > 0 {
						disk[place] = old[place]
					}
				}
			}
		})
	}
}

// A running owner's row loses some of its places, or goes back to what they had.
func TestSimulationWithAShelfThatFailsUnderItsOwner(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 8 {
		simulateWith(t, seed, func(w *world) {
			var old map[string][]byte
			for i := range 6 {
				w.After(time.Duration(i+1)*20*time.Second, func() {
					disk := w.ends[stream.Intake].disk
					now := maps.Clone(disk)
					for place := range w.config.Capacity {
						if place%3 <= int(seed%3) && now[shelfKey(place)] != nil {
							disk[shelfKey(place)] = old[shelfKey(place)]
						}
					}
					old = now
				})
			}
		})
	}
}

func TestAnOwnerWhoseRowIsGoneWaitsForNoProbe(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, lossy().losing(0)).open()
		id := w.chat(false)
		w.run(5 * time.Minute)
		for place := range w.config.Capacity {
			delete(w.ends[stream.Intake].disk, shelfKey(place))
		}
		w.require(w.until(15*time.Second, w.say(stream.Intake, id, 30_000)), "the reply has not come")
	}
}
