package agent

import (
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
)

const year = 366 * 24 * time.Hour

func TestOneClockDoesNotMoveTheNetworksTime(t *testing.T) {
	const silent = time.Duration(-1)
	right := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		own         time.Duration
		authorities [3]time.Duration
	}{
		"ours is ahead":                  {own: year},
		"ours is behind":                 {own: -year},
		"ours is ahead, and one is down": {year, [3]time.Duration{0, silent, 0}},
		"one of theirs is ahead":         {0, [3]time.Duration{year, 0, 0}},
		"one is ahead, and one is down":  {0, [3]time.Duration{year, silent, 0}},
		"one is behind, and one is down": {0, [3]time.Duration{0, silent, -year}},
		"only the one that is ahead":     {0, [3]time.Duration{year, silent, silent}},
	} {
		clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 3)})
		now := right.Add(c.own)
		for i, ahead := range c.authorities {
			if ahead != silent {
				clock.Hear(now, i, right.Add(ahead))
			}
		}
		// It runs on when they have all fallen silent.
		now = now.Add(time.Hour)
		if off := clock.At(now).Sub(right.Add(time.Hour)); off.Abs() > clockSlack || clock.HearsMajority(now) {
			t.Errorf("%s: the network's time is off by %v", name, off)
		}
	}
}

func TestANodeWithAWrongClockKeepsItsKeysAndItsView(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Hour, -3 * time.Hour, year, -year} {
		b := newBench(t, 1, time.Hour)
		n := b.gateway
		generation := b.gateway.Generation
		for range 3 {
			for i := range b.authorities {
				n.clock.Hear(b.now.Add(ahead), i, b.now)
				n.hear(b.now, b.book(i))
			}
			n.turn(b.now.Add(ahead))
			if n.Generation != generation || b.network.Epoch(n.view.Began()) != b.network.Epoch(b.now) || !delivers(n.view, n) {
				t.Fatalf("with its clock %v ahead, the node does not accept the keys of the present", ahead)
			}
			b.now = b.now.Add(time.Hour)
		}
	}
}
