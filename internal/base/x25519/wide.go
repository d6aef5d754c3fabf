package x25519

import (
	"sync"

	"filippo.io/edwards25519"
)

// Half of a sender's multiplications are of the generator. When all the lanes have that one point, they share the reading
// of its table. So its comb can afford more teeth, and takes 44 additions and 3 doublings in place of 64 and 7.
const (
	widePasses  = 4
	wideTeeth   = 6
	wideRows    = 11
	wideEntries = 1 << (wideTeeth - 1)
	wideBytes   = wideTeeth * widePasses / 8 // of the scalar, for each row
)

// A wideRow has a row's entries, eight to a part.
type wideRow = [wideEntries / entries]laneRow

var wideTable = sync.OnceValue(func() *[wideRows]wideRow {
	p, _ := timesEight(&generator.u) // it is on the curve
	t := new([wideRows]wideRow)
	for i, a := range addends(p, wideRows, wideTeeth, widePasses) {
		a.setLane(&t[i/wideEntries][i%wideEntries/entries], i%entries)
	}
	return t
})

// wideDigits are each lane's scalar, highest pass first. A digit's low five bits name an entry, and the sixth says to subtract it.
type wideDigits [widePasses][wideRows][maxLanes]uint64

var wideOnes = ones(wideRows * wideBytes)

func (d *wideDigits) set(lane int, s *edwards25519.Scalar) {
	var b [wideRows * wideBytes]byte
	putSigns(b[:], s, wideOnes)
	for row := range wideRows {
		three := b[wideBytes*row:]
		word := uint64(three[0]) | uint64(three[1])<<8 | uint64(three[2])<<16
		for pass := range widePasses {
			// Every fourth bit is gathered, first into pairs.
			signs := word >> (widePasses - 1 - pass) & 0x111111
			signs = (signs | signs>>3) & 0x030303
			signs = (signs | signs>>6 | signs>>12) & (2*wideEntries - 1)
			negative := signs/wideEntries - 1
			d[pass][row][lane] = (signs^negative)&(wideEntries-1) | negative&wideEntries
		}
	}
}

// wideComb sets us to the generator's multiples for exactly as many exchanges as there are lanes.
func (e *engine) wideComb(us []fraction, exchanges []Exchange) {
	s := scratches.Get().(*scratch)
	s.startSum()
	for lane := range e.lanes {
		s.wideDigits.set(lane, &exchanges[lane].eighth)
	}
	t := wideTable()
	for pass := range widePasses {
		if pass > 0 {
			e.double(s.sum)
		}
		for row := range wideRows {
			e.addWide(s.sum, &t[row], &s.wideDigits[pass][row])
		}
	}
	s.takeSum(us[:e.lanes])
	clear(s.wideDigits[:])
	scratches.Put(s)
}
