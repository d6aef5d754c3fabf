package agent

import (
	"testing"
	"time"
	"unsafe"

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

func TestATimeThatNoMajorityBearsOutIsNotAgreed(t *testing.T) {
	const silent = time.Duration(-1)
	type clocks []time.Duration // ours, and then each authority's
	for name, c := range map[string]struct {
		history []clocks
		agreed  bool
	}{
		"no majority has been heard":               {[]clocks{{year, 0, silent, silent}}, false},
		"ours is outvoted":                         {[]clocks{{year, 0, 0, silent}}, true},
		"ours and one of theirs are outvoted":      {[]clocks{{year, year, 0, 0}}, true},
		"one is ahead, and one is down":            {[]clocks{{0, year, 0, silent}}, false},
		"we share one that is ahead":               {[]clocks{{year, year, 0, silent}}, false},
		"we share one that goes back":              {[]clocks{{0, 0, 0, silent}, {-year, -year, 0, silent}}, false},
		"we start ahead of the only authority":     {[]clocks{{year, 0}}, false},
		"the only authority is behind":             {[]clocks{{0, -year}}, false},
		"the only authority goes ahead":            {[]clocks{{0, 0}, {0, year}}, false},
		"the only authority is put right":          {[]clocks{{0, -year}, {0, 0}}, true},
		"ours jumps ahead of the only authority's": {[]clocks{{0, 0}, {year, 0}}, false},
		"ours is put right by the only authority":  {[]clocks{{year, 0}, {0, 0}}, true},
	} {
		clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, len(c.history[0])-1)})
		right := time.Now()
		now := right
		for _, ahead := range c.history {
			now = setAhead(right, ahead[0])
			for i, theirs := range ahead[1:] {
				if theirs != silent {
					clock.Hear(now, i, right.Add(theirs))
				}
			}
		}
		at, agreed := clock.Agreed(now)
		if agreed != c.agreed || agreed && at.Sub(right).Abs() > clockSlack {
			t.Errorf("%s: it is off by %v, and agreed: %t", name, at.Sub(right), agreed)
		}
		if _, agreed := clock.Agreed(now.Add(readingLasts)); agreed || len(clock.All(now.Add(readingLasts))) != 1 {
			t.Errorf("%s: authorities that have fallen silent still count", name)
		}
	}
}

// setAhead returns what time.Now gives once the time of day has been set: the monotonic reading is as it was.
func setAhead(now time.Time, by time.Duration) time.Time {
	type inside struct {
		_         uint64
		monotonic time.Duration
	}
	set := now.Add(by)
	(*inside)(unsafe.Pointer(&set)).monotonic -= by
	return set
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
