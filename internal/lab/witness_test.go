package lab

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/internal/lab/record"
)

// recorded runs fn in a process, and returns the lines of one kind that it wrote.
func recorded(t *testing.T, ev string, fn func(*process)) (events []record.Event) {
	dir := t.TempDir()
	w, err := record.Create(dir, "p")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	fn(&process{writer: w})
	err = record.Recall(dir, "p", func(e *record.Event) {
		if e.Ev == ev {
			events = append(events, *e)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func TestWitnessKnowsWhichKeysWereLive(t *testing.T) {
	const (
		held     = 0
		opened   = 1
		expired  = 2
		longGone = 3
		justGone = 4
	)
	synctest.Test(t, func(t *testing.T) {
		var dropped []string
		for _, e := range recorded(t, record.Unopened, func(p *process) {
			trace := p.witnessSource("s0").trace()
			id := wick.SessionID{}
			for block := range byte(5) {
				b := wick.IssuedBlock{ID: wick.BlockID(block), Label: [16]byte{block}, Expiry: time.Now().Add(time.Hour)}
				if block == expired {
					b.Expiry = time.Now().Add(time.Second)
				}
				trace.Issued(id, b)
			}
			trace.Arrived(id, wick.Arrival{Label: [16]byte{opened}, Opened: true, ID: opened})
			trace.Gone(id, []wick.BlockID{longGone})
			time.Sleep(2 * time.Second)
			trace.Gone(id, []wick.BlockID{justGone})
			time.Sleep(goneGrace - time.Second)
			for block := range byte(12) { // each twice, and one that was never issued
				trace.Arrived(id, wick.Arrival{Label: [16]byte{block / 2}})
			}
		}) {
			dropped = append(dropped, e.Block)
		}
		if want := []string{blockName(held), blockName(justGone)}; !slices.Equal(dropped, want) {
			t.Errorf("live keys dropped: %v, want %v", dropped, want)
		}
	})
}

func TestWitnessKnowsWhichMessagesStarved(t *testing.T) {
	var starved []int
	for _, e := range recorded(t, record.Starved, func(p *process) {
		w := p.witnessIntake()
		id := wick.SessionID{}
		starve := w.trace().Starved
		w.written(id, 0, 100)
		w.written(id, 1, 200)
		starve(id, 0, 200)
		starve(id, 0, 200)
		w.written(id, 2, 300)
		starve(id, 0, 500)
		w.written(id, 3, 400)
		w.written(id, 4, 500)
		w.written(id, 5, 600)
	}) {
		starved = append(starved, e.Seq)
	}
	if want := []int{1, 2, 3, 4}; !slices.Equal(starved, want) {
		t.Errorf("starved: %v, want %v", starved, want)
	}
}
