package x25519

import (
	"cmp"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519/field"
)

// An engine is the assembly for one kind of vector, written by the program in
// _gen. It has only the inner steps: the loops around them are in this file.
type engine struct {
	name   string
	lanes  int // how many multiplications it does at once
	fewest int // with fewer busy lanes than this, its ladder is slower than circl's

	step    func(l *ladder, swaps *[maxLanes]uint64, bit uint64)
	add     func(s *sum, rows *[maxLanes]*laneRow, digits *[maxLanes]uint64)
	addWide func(s *sum, row *wideRow, digits *[maxLanes]uint64)
	double  func(s *sum)
}

// fastest is the engine in use, or nil if the processor can run none.
var fastest = cmp.Or(engines()...)

// worthLanes returns how many of n products to give to the engine's ladder.
func (e *engine) worthLanes(n int) int {
	if e == nil {
		return 0
	}
	if rest := n % e.lanes; rest < e.fewest {
		return n - rest
	}
	return n
}

const (
	maxLanes = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// An elements is a field element for each lane, limb by limb, in radix 2^51.
// An engine with fewer than maxLanes uses the first.
type elements = [5][maxLanes]uint64

// setLane ignores the top bit, as RFC 7748 asks.
func setLane(e *elements, lane int, b *[32]byte) {
	for i := range e {
		at := min(i*limbBits/8, len(b)-8)
		e[i][lane] = binary.LittleEndian.Uint64(b[at:]) >> (i*limbBits - 8*at) & limbMask
	}
}

// getLane takes limbs of up to 63 bits.
func getLane(e *elements, lane int) (v field.Element) {
	var limbs [len(e)]uint64
	for i := range limbs {
		limbs[i] = e[i][lane]
	}
	// If the second round of carries overflows, it leaves the lowest limb
	// small, so that every limb ends below 2^51.
	for range 2 {
		var carry uint64
		for i, limb := range limbs {
			limbs[i] = (limb + carry) & limbMask
			carry = (limb + carry) >> limbBits
		}
		limbs[0] += 19 * carry
	}
	var b [32]byte
	for i := range 4 {
		shift := i * (64 - limbBits)
		binary.LittleEndian.PutUint64(b[8*i:], limbs[i]>>shift|limbs[i+1]<<(limbBits-shift))
	}
	_, _ = v.SetBytes(b[:]) // the size is right
	return v
}

// A ladder is RFC 7748's variables, and four more for a step to work in.
type ladder = [9]elements

const (
	x1 = iota
	x2
	z2
	x3
	z3
)

// A sum is a point's x, y, z and t, and ten more elements to work in.
type sum = [14]elements

const (
	pointX = iota
	pointY
	pointZ
	pointT
)

// A scratch is all the memory that an engine is handed. The ladder and the sum
// are allocated by themselves, because their sizes then align them to cache lines.
type scratch struct {
	ladder *ladder
	swaps  [4][maxLanes]uint64

	sum        *sum
	rows       [rows][maxLanes]*laneRow
	digits     [passes][maxLanes]uint64
	wideDigits wideDigits
}

var scratches = sync.Pool{New: func() any { return &scratch{ladder: new(ladder), sum: new(sum)} }}

// ladder sets us to the results of as many products as there are lanes, or fewer.
func (e *engine) ladder(us []fraction, products []Product) {
	s := scratches.Get().(*scratch)
	l := s.ladder
	for lane := range products {
		setLane(&l[x1], lane, &products[lane].Point)
		l[x2][0][lane] = 1
		l[z3][0][lane] = 1
		k := products[lane].Scalar
		k[0] = k[0] & 248
		k[31] = k[31]&127 | 64

		// A step swaps where a bit of the scalar differs from the one above. The
		// lowest bit is zero, so there is no swap to undo at the end.
		var above uint64
		for i := len(s.swaps) - 1; i >= 0; i-- {
			word := binary.LittleEndian.Uint64(k[8*i:])
			s.swaps[i][lane] = word ^ (word>>1 | above<<63)
			above = word
		}
		clear(k[:])
	}
	l[x3] = l[x1]
	for i := 254; i >= 0; i-- {
		e.step(l, &s.swaps[i/64], 1<<(i%64))
	}

	// A point of low order ends with z = 0. It must come out as zero, and not
	// spoil the inversion that it shares with the others.
	var zero, one field.Element
	one.One()
	for lane := range products {
		x := getLane(&l[x2], lane)
		z := getLane(&l[z2], lane)
		low := z.Equal(&zero)
		us[lane].above.Select(&zero, &x, low)
		us[lane].below.Select(&one, &z, low)
	}
	clear(s.swaps[:])
	clear(l[:])
	scratches.Put(s)
}

// A laneRow is a row of a table, turned so that each elements is one coordinate
// of all its entries.
type laneRow = [3]elements

type laneTable [rows]laneRow

func (t *table) transpose() *laneTable {
	l := new(laneTable)
	for i := range t {
		for j, a := range t[i] {
			a.setLane(&l[i], j)
		}
	}
	return l
}

func (a *addend) setLane(row *laneRow, entry int) {
	for k, v := range [3]field.Element{a.yPlusX, a.yMinusX, a.xy2d} {
		setLane(&row[k], entry, (*[32]byte)(v.Bytes()))
	}
}

// startSum sets every lane's point, which is blank, to the identity.
func (s *scratch) startSum() {
	for lane := range maxLanes {
		s.sum[pointY][0][lane] = 1
		s.sum[pointZ][0][lane] = 1
	}
}

// takeSum sets us to the points of the first lanes, and blanks them all.
func (s *scratch) takeSum(us []fraction) {
	for lane := range us {
		p := point{y: getLane(&s.sum[pointY], lane), z: getLane(&s.sum[pointZ], lane)}
		us[lane] = p.montgomery()
	}
	clear(s.sum[:])
}

// comb is [table.multiply] for as many multiples as there are lanes, or fewer.
func (e *engine) comb(us []fraction, multiples []multiple) {
	s := scratches.Get().(*scratch)
	s.startSum()
	for lane := range e.lanes {
		m := &multiples[min(lane, len(multiples)-1)] // an idle lane needs a table too
		t := m.base.laneTable()
		for row := range rows {
			s.rows[row][lane] = &t[row]
		}
		for pass := range passes {
			s.digits[pass][lane] = m.digits[pass]
		}
	}
	for pass := range passes {
		if pass > 0 {
			e.double(s.sum)
		}
		for row := range rows {
			e.add(s.sum, &s.rows[row], &s.digits[pass])
		}
	}
	s.takeSum(us[:len(multiples)])
	clear(s.rows[:])
	clear(s.digits[:])
	scratches.Put(s)
}
