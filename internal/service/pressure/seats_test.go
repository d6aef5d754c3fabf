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
