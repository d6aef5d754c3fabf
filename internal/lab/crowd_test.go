package lab

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWarmUpSessionsStartOnTimeAndCatchUpWithoutABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 30 * time.Millisecond
		began := time.Now()
		at := func(i int) time.Time { return began.Add(time.Duration(i) * gap) }
		var late []time.Duration
		startInTurn(t.Context(), 500, at, func(i int) {
			late = append(late, time.Since(at(i)))
			if i == 100 {
				time.Sleep(3 * time.Second)
			}
		})
		for i, d := range late {
			onTime := i <= 100 || i >= 400
			if d < 0 || onTime && d > 0 || i == 200 && d < time.Second {
				t.Errorf("session %d started %v late", i, d)
			}
		}
		if len(late) != 500 {
			t.Errorf("%d sessions started", len(late))
		}
	})
}
