//go:build !purego

package x25519

import "sync"

// A sum is a point's x, y, z and t, and ten more elements to work in.
type sum = [14]elements

const (
	pointY = 1
	pointZ = 2
)

// Sums come from the heap for the same reason as ladders.
var sums = sync.Pool{New: func() any { return new(sum) }}

// combLanes is [table.multiply] for up to eight multiples at once.
func combLanes(multiples []multiple) {
	s := sums.Get().(*sum)
	var addends [rows][lanes]*[3]elements
	var picks [passes][rows][lanes]uint8
	for lane := range lanes {
		m := &multiples[min(lane, len(multiples)-1)] // an idle lane needs a table too
		s[pointY][0][lane], s[pointZ][0][lane] = 1, 1
		t := m.base.laneTable()
		for row := range rows {
			addends[row][lane] = &t[row]
			for pass := range passes {
				picks[pass][row][lane] = m.digits[pass][row]
			}
		}
	}
	for pass := range passes {
		if pass > 0 {
			combDouble(s)
		}
		for row := range rows {
			combAdd(s, &addends[row], &picks[pass][row])
		}
	}
	for lane := range multiples {
		multiples[lane].y, multiples[lane].z = getLane(&s[pointY], lane), getLane(&s[pointZ], lane)
	}
	clear(picks[:])
	clear(s[:])
	sums.Put(s)
}
