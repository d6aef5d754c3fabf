package mailbox

import (
	"testing"
	"time"

	"example.org/wick/internal/network/mixnet"
)

func TestTicksDoNotRoundAShift(t *testing.T) {
	const maxTick = 20 * time.Millisecond
	const draws = 10_000 // which leaves each mean a deviation of 0.1 ms
	for shift := range uint8(mixnet.Shifts) {
		h := mixnet.Hello{Padded: true, Shift: shift}
		var ups, downs time.Duration
		for range draws {
			up, down := delays(h, maxTick)
			ups += up.Truncate(maxTick)
			downs += (down + maxTick - 1).Truncate(maxTick)
		}
		up, down := h.Delays()
		if (ups/draws-up).Abs() > time.Millisecond || (downs/draws-down).Abs() > time.Millisecond {
			t.Fatalf("delays of %v and %v become %v and %v", up, down, ups/draws, downs/draws)
		}
	}
}
