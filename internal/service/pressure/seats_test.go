package pressure

import (
	"testing"
	"time"
)

// fullHouse returns a node that has all the cell's ten sessions, whose sources are strangers and present.
func fullHouse() *world {
	w := newWorld(Config{Seats: 10, Memory: 512 << 20})
	for range 10 {
		v := new(visitor)
		w.seat(v, Stranger, w.now.Add(-time.Hour))
		v.status.Heard = w.now
	}
	return w
}

func TestASeatThatAnotherNodeIsFreeingEndsNoSessionHere(t *testing.T) {
	for leaving, want := range []int{2, 1, 0, 0} {
		w := fullHouse()
		turn := w.m.Deal(w.now, Tally{Seated: 10, Leaving: int32(leaving), Waiting: 2, Pressing: 2, Returning: 2}, nil)
		if len(turn.Leavers) != want {
			t.Errorf("with %d leaving, %d more make way for two returns", leaving, len(turn.Leavers))
		}
	}
}

func TestASessionThatIsAnsweredMeanwhileStays(t *testing.T) {
	w := fullHouse()
	turn := w.m.Deal(w.now, Tally{Seated: 10, Waiting: 2, Pressing: 2, Returning: 2}, nil)
	answered := Status{Standing: Known, Seated: true}
	w.m.Report(w.now, turn.Leavers[0], answered)
	w.m.Settle(w.now, turn)
	if !w.m.Leaving(turn.Leavers[1]) {
		t.Error("the other does not leave")
	}
	w.m.Report(w.now, turn.Leavers[1], answered)
	if w.m.Leaving(turn.Leavers[0]) || w.m.Leaving(turn.Leavers[1]) {
		t.Error("one leaves though it has been answered")
	}
}

func TestTheNewestMakesWayInWhateverOrderATakeoverLoadedThem(t *testing.T) {
	w := newWorld(Config{Seats: 2, Memory: 512 << 20})
	var newest, oldest Account
	w.m.Report(w.now.Add(-2*time.Minute), &newest, Status{Standing: Stranger, Seated: true, Heard: w.now, Opened: w.now.Add(-time.Hour)})
	w.m.Report(w.now.Add(-time.Minute), &oldest, Status{Standing: Stranger, Seated: true, Heard: w.now, Opened: w.now.Add(-24 * time.Hour)})
	turn := w.m.Deal(w.now, Tally{Seated: 2, Waiting: 1, Pressing: 1, Returning: 1}, nil)
	if len(turn.Leavers) != 1 || turn.Leavers[0] != &newest {
		t.Error("a source of a day's standing made way before one of an hour's")
	}
}

// Otherwise each that is displaced would displace another, for ever.
func TestASeatIsKeptForWhoeverWasDisplaced(t *testing.T) {
	w := fullHouse()
	w.m.Deal(w.now, Tally{Seated: 10, Leaving: 1, Waiting: 1, Pressing: 1, Returning: 1}, nil)
	verdict := func(after time.Duration, returning bool) Verdict {
		request := Request{Returning: returning, Asked: w.now, Turns: leastTurns}
		return w.m.Deal(w.now.Add(after), Tally{Seated: 9}, []Request{request}).Answers[0].Verdict
	}
	if got := verdict(keptFor/2, false); got != Ignore {
		t.Errorf("a newcomer gets verdict %d", got)
	}
	if got := verdict(keptFor/2, true); got != Admit {
		t.Errorf("a return gets verdict %d", got)
	}
	if got := verdict(keptFor, false); got != Admit {
		t.Errorf("a later newcomer gets verdict %d", got)
	}
}

// A return waits for less than the time between two turns of a node that has no requests.
func TestASeatIsKeptByANodeThatNeverSawTheReturn(t *testing.T) {
	w := fullHouse()
	cell := Tally{Seated: 9}
	cell.Add(Tally{Kept: w.m.Deal(w.now, Tally{Seated: 10, Waiting: 1, Pressing: 1, Returning: 1}, nil).Kept})
	newcomer := []Request{{Asked: w.now}}
	if got := fullHouse().m.Deal(w.now, cell, newcomer).Answers[0].Verdict; got != Wait {
		t.Errorf("a newcomer gets verdict %d", got)
	}
	if kept := w.m.Deal(w.now.Add(keptFor), cell, nil).Kept; kept != 0 {
		t.Errorf("what a node reads back keeps %d seats for good", kept)
	}
}

func TestNobodyIsRefusedBeforeASeatCouldComeFree(t *testing.T) {
	w := fullHouse()
	for _, c := range []struct {
		turns, leaving int
		want           Verdict
	}{{1, 0, Wait}, {leastTurns, 1, Ignore}, {leastTurns, 0, Refuse}} {
		request := Request{Asked: w.now.Add(-time.Minute), Turns: c.turns}
		if got := w.m.Deal(w.now, Tally{Seated: 10, Leaving: int32(c.leaving)}, []Request{request}).Answers[0]; got.Verdict != c.want {
			t.Errorf("after %d turns, with %d leaving: %+v", c.turns, c.leaving, got)
		}
	}
}

// Their sources may have gone on to another cell.
func TestNobodyIsRefusedWhileManyOpeningsHoldSeats(t *testing.T) {
	for seats, many := range map[int]int{2: 1, 1000: leastFlood} {
		w := newWorld(Config{Seats: seats, Memory: 512 << 20})
		for range many - 1 {
			w.seat(new(visitor), Opening, w.now)
		}
		request := Request{Asked: w.now.Add(-time.Minute), Turns: leastTurns}
		for _, want := range []Verdict{Refuse, Ignore} {
			if got := w.m.Deal(w.now, Tally{Seated: int32(seats)}, []Request{request}).Answers[0]; got.Verdict != want {
				t.Errorf("with %d openings in %d seats: %+v", w.seated(), seats, got)
			}
			w.seat(new(visitor), Opening, w.now)
		}
	}
}

// Only a seat that is taken counts, or one proof that is sent over and over would raise the price for everyone.
func TestKnockingRaisesNoPrice(t *testing.T) {
	w := newWorld(Config{Seats: 60_000, Memory: 512 << 20})
	for range 30 * mostRate {
		w.m.Knock(w.now, Request{Proved: mostWork})
	}
	if got := w.m.Knock(w.now, Request{}); got.Verdict != Wait {
		t.Errorf("a newcomer gets %+v", got)
	}
}
