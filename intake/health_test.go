package intake

import (
	"testing"
	"time"
)

func TestANodeThatWakesFromAPauseStaysOutOfTheViewUntilItSavesAgain(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	at := func(seconds float64) time.Time { return start.Add(time.Duration(seconds * float64(time.Second))) }
	var w saveWatch
	for _, step := range []struct {
		what       string
		now, pulse float64
		stranded   bool
	}{
		{"at the start", 1, 0.9, false},
		{"with a slow disk", 5, 1, false},
		{"with a slow disk", 9.5, 5, false},
		{"on waking", 40, 9.6, true},
		{"on hearing of the save that was under way", 40.5, 9.7, true},
		{"while it catches up", 50, 9.7, true},
		{"once it has saved", 50.5, 50.4, false},
	} {
		if got := w.stranded(at(step.now), at(step.pulse)); got != step.stranded {
			t.Errorf("%s: stranded is %v", step.what, got)
		}
	}
}
