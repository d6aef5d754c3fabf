package relay

import (
	"math"
	"testing"
	"time"
)

func TestLoopsMakeUpTheCrowd(t *testing.T) {
	const (
		hold    = 450 * time.Millisecond
		tick    = 20 * time.Millisecond
		seconds = 20_000
	)
	for _, others := range []float64{0, 2, 50} { // packets a second
		now := time.Unix(0, 0)
		r := &relay{last: now}
		loops := 0
		for range seconds * time.Second / tick {
			now = now.Add(tick)
			r.rate += others * tick.Seconds() / memory.Seconds()
			loops += r.loopsDue(now, hold)
		}
		// Little's law gives the mean number held.
		held := (others + float64(loops)/seconds) * hold.Seconds()
		want := max(crowd, others*hold.Seconds()+ownCrowd)
		if math.Abs(held-want) > 0.1 {
			t.Errorf("with %v packets a second from others, the relay holds %.2f, want %.2f", others, held, want)
		}
	}
}
