package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

func (w *world) setCells(vacancies ...Vacancy) {
	w.source.SetCells(vacancies)
	w.FlushSource()
}

// forgetSession has the world's one intake stand for another cell, which has never heard of the source.
func (w *world) forgetSession() {
	w.intake = nil
	w.stocked = map[BlockID]bool{}
	clear(w.ends[stream.Intake].disk)
}

func TestSourcesDrawEvenlyAmongTheLeastReluctantCells(t *testing.T) {
	const sources = 600
	drawn := map[uint8]int{}
	for seed := range uint64(sources) {
		w := newWorld(t, seed, lossy())
		w.setCells(Vacancy{Cell: 0, Reluctance: 2}, Vacancy{Cell: 3, Reluctance: 1}, Vacancy{Cell: 7, Reluctance: 1}, Vacancy{Cell: 9, Reluctance: 1})
		drawn[w.source.ID().Cell()]++
	}
	for _, cell := range []uint8{3, 7, 9} {
		if drawn[cell] < 150 || drawn[0] > 0 {
			t.Fatalf("drew %v", drawn)
		}
	}
}

func TestAnyHashCanNameAnyCell(t *testing.T) {
	plain := ID{1, 2, 3, 15: 9}
	if plain.Cell() != 0 || plain.inCell(0) != plain {
		t.Error("a plain hash is not an ID in cell 0")
	}
	for _, hash := range []ID{plain, plain.inCell(5)} { // the second only happens to look marked
		for _, cell := range []uint8{0, 5, 255} {
			if got := hash.inCell(cell).Cell(); got != cell {
				t.Errorf("%x in cell %d names cell %d", hash, cell, got)
			}
		}
	}
}

func TestAnEstablishedSessionNeverMoves(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.setCells(Vacancy{Cell: 4})
	w.open()
	id := w.source.ID()
	chat := w.chat(false)
	w.intakeDown = true
	w.setCells(Vacancy{Cell: 5})
	w.say(stream.Source, chat, 100)
	w.run(10 * time.Minute)
	w.crashSource(time.Second)
	w.run(2 * time.Second)
	w.setCells(Vacancy{Cell: 5})
	w.run(time.Minute)
	if id.Cell() != 4 || w.source.ID() != id {
		t.Errorf("%x became %x", id, w.source.ID())
	}
}

// The first cell goes down at any moment of the opening, perhaps with the source's early bytes.
func TestAnOpeningGoesToAnotherCell(t *testing.T) {
	welcomed := 0
	for seed := range uint64(60) {
		w := newWorld(t, seed, lossy())
		w.setCells(Vacancy{Cell: 1})
		w.until(w.Uniform(0, 5*time.Second), w.source.Established)
		if w.source.Established() {
			continue
		}
		if w.source.Welcomed() {
			welcomed++
		}
		w.setCells(Vacancy{Cell: 2})
		w.forgetSession()
		w.admit = func(h *Hello) []Reply {
			if h.ID.Cell() != 2 {
				return []Reply{} // it is not for this cell
			}
			return nil
		}
		w.require(w.until(time.Minute, w.source.Established) && w.source.Cell() == 2, "it did not open in the second cell")
		w.require(w.until(time.Minute, w.say(stream.Source, w.chat(false), 100)), "its message did not arrive")
	}
	if welcomed < 5 {
		t.Errorf("only %d openings had been welcomed", welcomed)
	}
}

func TestAnOpeningLeavesACellThatIsListedAndSilent(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.setCells(Vacancy{Cell: 1}, Vacancy{Cell: 2})
	silent := w.source.Cell()
	w.admit = func(h *Hello) []Reply {
		if h.ID.Cell() == silent {
			return []Reply{}
		}
		return nil
	}
	w.require(w.until(2*firstCellPatience, w.source.Established), "it never opened")
	w.require(!w.source.jam.holds(w.Now), "it took the first cell's silence for a jam")
}

func TestARefusalIsFinalOnceEveryOpenCellHasRefused(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.setCells(Vacancy{Cell: 1}, Vacancy{Cell: 2}, Vacancy{Cell: 3}, Vacancy{Cell: 4, Reluctance: 2})
	asked := map[uint8]bool{}
	w.admit = func(h *Hello) []Reply {
		asked[h.ID.Cell()] = true
		return h.Refuse()
	}
	w.until(time.Minute, w.source.Finished)
	if w.source.Cause() != Refused || len(asked) != 3 || asked[4] {
		t.Errorf("%v, after asking %v", w.source.Cause(), asked)
	}
}

// A cell is listed as full when its commits stall for a moment, too.
func TestACellThatIsListedAsFullIsAskedBeforeARefusalIsFinal(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.setCells(Vacancy{Cell: 1}, Vacancy{2, full}, Vacancy{3, full}, Vacancy{4, full}, Vacancy{5, full})
	asked := map[uint8]bool{}
	w.admit = func(h *Hello) []Reply {
		asked[h.ID.Cell()] = true
		return h.Refuse()
	}
	w.until(time.Minute, w.source.Finished)
	if w.source.Cause() != Refused || len(asked) != leastAsked {
		t.Errorf("%v, after asking %v", w.source.Cause(), asked)
	}
}

// The view had one cell, so the source wrote early. That cell may have acted on it, and must not be left.
func TestANewcomerThatHasWrittenStaysInItsCell(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.early = true
	w.setCells(Vacancy{Cell: 1})
	w.require(w.until(time.Minute, w.source.Welcomed), "it was never welcomed")
	id := w.source.ID()
	w.Filter = func(reply bool) bool { return !reply }
	chat, _ := w.source.Streams.Open(false)
	w.write(stream.Source, chat, 100)
	w.FlushSource()
	w.require(w.until(time.Minute, w.intake.Confirmed), "its early bytes did not arrive")

	w.setCells(Vacancy{Cell: 1}, Vacancy{Cell: 2})
	w.run(2 * firstCellPatience)
	w.setCells(Vacancy{Cell: 2})
	w.require(w.source.ID() == id, "it has left for cell %d", w.source.Cell())
	w.Filter = nil
	w.setCells(Vacancy{Cell: 1}, Vacancy{Cell: 2})
	w.require(w.until(5*time.Minute, w.source.Established) && w.source.ID() == id, "it did not open where it had written")
}

// The last layer sees each packet's cell, so no cell may be likelier than another.
func TestASecretOrderOfCellsIsEvenAndOutlastsChanges(t *testing.T) {
	const sources = 900
	drawn := map[uint8]int{}
	for n := range sources {
		c := choice{order: [32]byte{1, byte(n), byte(n >> 8)}}
		first := c.first([]uint8{0, 3, 7})
		drawn[first]++
		if grown := c.first([]uint8{9, 7, 3, 0}); grown != first && grown != 9 {
			t.Fatalf("a new cell moves a source from %d to %d", first, grown)
		}
	}
	for _, cell := range []uint8{0, 3, 7} {
		if drawn[cell] < 250 {
			t.Fatalf("drew %v", drawn)
		}
	}
}

func TestAnOpeningKeepsItsShardAsItChangesCell(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.source.choice.shard = new(uint8(17))
	for cell := range uint8(4) {
		w.setCells(Vacancy{Cell: cell + 1})
		if id := w.source.ID(); id.Shard() != 17 || id.Cell() != cell+1 {
			t.Errorf("in cell %d its ID is %x", cell+1, id)
		}
	}
}
