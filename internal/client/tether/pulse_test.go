package tether

import (
	"testing"
	"time"
)

func TestEchoesShowTheQueue(t *testing.T) {
	const ms = time.Millisecond
	e := Pulse{Quickest: 80 * ms}
	now := time.Unix(1, 0)
	var pings [][]byte
	send := func(packets int, gap time.Duration) {
		for range packets {
			now = now.Add(gap)
			ping := e.Ask(now)
			if ping != nil {
				pings = append(pings, ping)
			}
		}
	}
	expect := func(lag time.Duration) {
		t.Helper()
		if got := e.Lag(now); got != lag {
			t.Fatalf("the lag is %v, not %v", got, lag)
		}
	}

	send(100, time.Second)
	send(busyRun-2, 10*ms)
	if len(pings) > 0 {
		t.Fatal("a conversation sent a ping")
	}
	send(51, 10*ms)
	if len(pings) != 6 {
		t.Fatalf("%d pings in half a second", len(pings))
	}
	expect(420 * ms)
	e.Answered(now, pings[2]) // it stands for the two before it
	expect(120 * ms)
	e.Answered(now, pings[0])
	e.Answered(now, []byte{0, 0, 1, 0})
	expect(120 * ms)
	e.Answered(now, pings[5])
	expect(0)
}
