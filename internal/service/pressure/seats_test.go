package pressure

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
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

// A source whose return is turned away begins again at once, and it is that return for which the seat is kept.
func TestANewcomerGetsAKeptSeatThatNoReturnTakes(t *testing.T) {
	w := fullHouse()
	w.m.Deal(w.now, Tally{Seated: 10, Leaving: 1, Waiting: 1, Pressing: 1, Returning: 1}, nil)
	newcomer := []Request{{Asked: w.now.Add(-seatWait), Turns: leastTurns, Ignored: w.now}}
	verdict := Ignore
	for now := w.now; verdict == Ignore; now = now.Add(time.Second) {
		verdict = w.m.Deal(now, Tally{Seated: 9}, newcomer).Answers[0].Verdict
	}
	if verdict != Admit {
		t.Errorf("it gets verdict %d", verdict)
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

func TestAPaidReturnIsNotRefusedWhileAnyNodeHasAWeakerSession(t *testing.T) {
	w := newWorld(Config{Seats: 10, Memory: 512 << 20})
	longAgo := w.now.Add(-time.Hour)
	request := Request{Returning: true, Proved: returnWork, Asked: longAgo, Ignored: longAgo, Turns: leastTurns}
	for weak, want := range map[bool]Verdict{true: Ignore, false: Refuse} {
		cell := Tally{Seated: 10}
		cell.Add(Tally{Weak: weak})
		if got := w.m.Deal(w.now, cell, []Request{request}).Answers[0]; got.Verdict != want {
			t.Errorf("with weak %v: %+v", weak, got)
		}
	}
}

func TestANodeTellsTheOthersOfASilentSessionThatWouldMakeWay(t *testing.T) {
	for standing, yields := range map[Standing]bool{Known: true, Firm: false} {
		w := newWorld(Config{Seats: 1, Memory: 512 << 20})
		w.seat(new(visitor), standing, w.now)
		for _, silence := range []time.Duration{SilentAfter / 2, SilentAfter} {
			w.m.Measure(w.now.Add(silence), w.spool)
			if got := w.m.HasWeak(1); got != (yields && silence == SilentAfter) {
				t.Errorf("with standing %d, after %v of silence, a seat is to be had: %v", standing, silence, got)
			}
		}
	}
}

func TestAPaidReturnKeepsItsPlaceUntilAWeakerSessionHasMadeWay(t *testing.T) {
	w := newWorld(Config{Seats: 1, Memory: 512 << 20})
	w.seat(new(visitor), Unwanted, w.now)
	request := Request{Returning: true, Proved: returnWork, Asked: w.now, Turns: leastTurns}
	for after, leavers := range []int{0, 1} {
		turn := w.m.Deal(w.now.Add(lastWord+time.Duration(after-1)*time.Second), Tally{Seated: 1}, []Request{request})
		if turn.Answers[0].Verdict != Wait || len(turn.Leavers) != leavers {
			t.Errorf("it gets %+v, and %d make way", turn.Answers[0], len(turn.Leavers))
		}
	}
}

func TestNoNewcomerIsPutOffForEver(t *testing.T) {
	for name, c := range map[string]struct {
		here     Standing
		cell     Tally
		patience time.Duration
	}{
		"a seat is kept":   {Firm, Tally{Seated: 1, Kept: 1}, keptFor + hopeFor},
		"one is leaving":   {Firm, Tally{Seated: 2, Leaving: 1}, hopeFor},
		"sessions idle":    {Unwanted, Tally{Seated: 2}, hopeFor},
		"sessions opening": {Opening, Tally{Seated: 2}, doubtFor},
	} {
		w := newWorld(Config{Seats: 2, Memory: 512 << 20})
		w.seat(new(visitor), c.here, w.now)
		for since, want := range map[time.Duration]Verdict{c.patience - time.Second: Ignore, c.patience: Refuse} {
			request := Request{Asked: w.now.Add(-seatWait), Turns: leastTurns, Ignored: w.now.Add(-since)}
			if got := w.m.Deal(w.now, c.cell, []Request{request}).Answers[0]; got.Verdict != want {
				t.Errorf("%s, after %v: %+v", name, since, got)
			}
		}
	}
}

func TestClaimsThatAnotherNodeMadeFirstAreTakenBack(t *testing.T) {
	w := fullHouse()
	newcomers := []Request{{Asked: w.now}, {Asked: w.now}}
	turn := w.m.Deal(w.now, Tally{Seated: 8}, newcomers)
	turn.Confine(w.m.Deal(w.now, Tally{Seated: 9}, newcomers))
	if turn.Answers[0].Verdict != Admit || turn.Answers[1].Verdict != Wait {
		t.Errorf("with one seat left, two get %v", turn.Answers)
	}

	w = fullHouse()
	cell := Tally{Seated: 10, Waiting: 2, Pressing: 2, Returning: 2}
	turn = w.m.Deal(w.now, cell, nil)
	cell.Leaving = 1
	turn.Confine(w.m.Deal(w.now, cell, nil))
	if len(turn.Leavers) != 1 {
		t.Errorf("with one leaving elsewhere, %d more make way for two returns", len(turn.Leavers))
	}
}

func TestAClaimBeyondTheLimitEndsNoSession(t *testing.T) {
	w := fullHouse()
	if turn := w.m.Deal(w.now, Tally{Seated: 11, Waiting: 1, Pressing: 1}, nil); len(turn.Leavers) > 0 {
		t.Error("a stranger makes way for a newcomer")
	}
}

func TestOneStrangerCannotKeepNewcomersOutOfASmallService(t *testing.T) {
	if known.Bug(t, "321", "newcomers were refused") {
		return
	}
	w := newWorld(Config{Seats: 3000, Memory: 512 << 20})
	w.arrivals = 0.5
	w.stranger = stranger{cores: 1, trick: "seats"}
	for range 20 * time.Second / tick {
		w.step()
	}
	if w.tally.refused > 0 {
		t.Errorf("%d newcomers were refused, and %d left a tip", w.tally.refused, w.tally.tips)
	}
}
