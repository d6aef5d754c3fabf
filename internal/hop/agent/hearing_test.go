package agent

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
)

func TestAHearingBreaksOnlyWhenMostAuthoritiesAreUnheard(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(1e9+int64(second), 0) }
	h := Hearing{Majority: 2}
	for _, c := range []struct {
		second, seat int
		since        time.Time
	}{
		{0, 0, time.Time{}},
		{1, 1, at(1)},
		{5, 2, at(1)}, // the first may now fall silent
		{6, 1, at(1)},
		{10, 1, at(1)},
		{11, 1, time.Time{}},
		{12, 0, at(12)},
		{40, 0, time.Time{}}, // as after a pause
		{40, 1, at(40)},
	} {
		h.Hear(at(c.second), c.seat)
		if got := h.Since(at(c.second)); !got.Equal(c.since) {
			t.Errorf("at %d it has lasted since %v, and want %v", c.second, got, c.since)
		}
	}
}

func TestOneAuthorityCannotMakeALogStale(t *testing.T) {
	end := time.Unix(1e9, 0)
	answers := []Answer{{LastBeat: end.Add(time.Hour)}, {LastBeat: end.Add(2 * time.Second)}, {}}
	if got := RanOn(answers, 2, end); !got.IsZero() {
		t.Errorf("one makes it %v", got)
	}
	answers[2].LastBeat = end.Add(time.Minute)
	if got := RanOn(answers, 2, end); !got.Equal(answers[2].LastBeat) {
		t.Errorf("two make it %v", got)
	}
}

func TestOnlyAuthoritiesThatHeardTheCellVouchForItsEnd(t *testing.T) {
	end := time.Unix(1_800_000_000, 0)
	heard := Answer{LastBeat: end.Add(time.Second)}
	for _, other := range []Answer{{}, {LastBeat: end.Add(time.Minute)}, {LastBeat: end.Add(-time.Minute)}} {
		if EndedAt([]Answer{heard, other, other}, 2, end) || !EndedAt([]Answer{heard, heard, other}, 2, end) {
			t.Errorf("%+v counts wrongly", other)
		}
	}
}

func TestASuspendIsABreak(t *testing.T) {
	slept := time.Now()
	h := Hearing{Majority: 1}
	h.Hear(slept, 0)
	if woke := virtual.Suspended(slept, time.Minute); woke.Sub(slept) != 0 || !h.Since(woke).IsZero() {
		t.Errorf("after %v by the monotonic clock, it has lasted since %v", woke.Sub(slept), h.Since(woke))
	}
}

func TestTheAuthoritiesOwnTimesShowAPauseThatNoClockHereDoes(t *testing.T) {
	began := time.Unix(1e9, 0)
	woke := began.Add(time.Second)
	h := Hearing{Majority: 2}
	hear := func(now time.Time, seat int, said time.Time) {
		h.Compare(now, seat, said)
		h.Hear(now, seat)
	}
	for seat := range 3 {
		hear(began, seat, began)
	}
	for seat, want := range []time.Time{began, woke} { // one authority's clock may have been set
		hear(woke, seat, began.Add(time.Minute))
		if got := h.Since(woke); !got.Equal(want) {
			t.Errorf("after %d such heartbeats it has lasted since %v, and want %v", seat+1, got, want)
		}
	}
}
