package x25519

import (
	"bytes"
	"crypto/subtle"
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A known point is multiplied by the signed comb of Hamburg, "Fast and compact
// elliptic-curve cryptography". Every bit of the scalar counts as -1 or +1. A
// pass takes one bit of each byte, and one addition does for four of them.
const (
	passes  = 8
	teeth   = 4 // so that one limb of a row's entries fills a vector
	rows    = 256 / passes / teeth
	entries = 1 << (teeth - 1)
)

// A table holds, in row i, (±1 ± 2^8 ± 2^16 + 2^24) × 2^(32i) times a point.
// The edwards25519 package has a table only for the generator.
type table [rows][entries]addend

// An addend is an affine point in the form that is cheapest to add.
type addend struct{ yPlusX, yMinusX, xy2d field.Element }

// A point is in extended coordinates.
type point struct{ x, y, z, t field.Element }

// montgomery returns X25519's coordinate, u. Only the identity has zero below.
func (p *point) montgomery() (u fraction) {
	u.above.Add(&p.z, &p.y)
	u.below.Subtract(&p.z, &p.y)
	return u
}

// twoD is twice the Edwards curve's d, which is -121665/121666.
var twoD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Mult32(one, 121666)
	return d.Negate(d.Mult32(d.Invert(d), 2*121665))
}()

func newTable(p *edwards25519.Point) *table {
	t := new(table)
	for i, a := range addends(p, rows, teeth, passes) {
		t[i/entries][i%entries] = a
	}
	return t
}

// addends returns the table of p for a comb of any shape, row after row. It changes p.
func addends(p *edwards25519.Point, rows, teeth, passes int) []addend {
	sums := make([]edwards25519.Point, 1<<(teeth-1))
	twice := make([]edwards25519.Point, teeth)
	all := make([]addend, rows*len(sums))
	overZ := make([]fraction, len(all))
	for row := range rows {
		// Start with every tooth but the last subtracted. To add one instead
		// is to add it twice.
		sums[0].Set(edwards25519.NewIdentityPoint())
		for tooth := range teeth {
			if tooth < teeth-1 {
				sums[0].Subtract(&sums[0], p)
			} else {
				sums[0].Add(&sums[0], p)
			}
			twice[tooth].Double(p)
			for range passes {
				p.Double(p)
			}
		}
		for j := range sums {
			if j > 0 {
				sums[j].Add(&sums[j&(j-1)], &twice[bits.TrailingZeros(uint(j))])
			}
			x, y, z, xy := sums[j].ExtendedCoordinates()
			k := row*len(sums) + j
			all[k].yPlusX.Add(y, x)
			all[k].yMinusX.Subtract(y, x)
			all[k].xy2d.Multiply(xy, twoD)
			overZ[k].above.One()
			overZ[k].below = *z
		}
	}
	divideAll(overZ)
	for k := range all {
		a := &all[k]
		a.yPlusX.Multiply(&a.yPlusX, &overZ[k].above)
		a.yMinusX.Multiply(&a.yMinusX, &overZ[k].above)
		a.xy2d.Multiply(&a.xy2d, &overZ[k].above)
	}
	return all
}

// digits is a scalar as the comb reads it: a word for each pass, highest first, with a
// byte for each row. A digit's low three bits name an entry, and the fourth says to subtract it.
type digits [passes]uint64

// ones returns the number that has so many bytes, with all their bits set.
func ones(size int) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetUniformBytes(append(bytes.Repeat([]byte{255}, size), make([]byte, 64-size)...))
	return s
}

var allOnes = ones(32)

// putSigns writes the b whose bits, read as -1 and +1, stand for s. Read so, they are 2b - ones.
func putSigns(b []byte, s, ones *edwards25519.Scalar) {
	var half edwards25519.Scalar
	copy(b, half.Multiply(half.Add(s, ones), oneHalf).Bytes())
}

func (d *digits) set(s *edwards25519.Scalar) {
	var b [32]byte
	putSigns(b[:], s, allOnes)
	var byTooth [teeth]uint64 // a byte for each row
	for i, octet := range b {
		byTooth[i%teeth] |= uint64(octet) << (i / teeth * 8)
	}
	const lowBits = 0x0101010101010101
	for pass := range passes {
		var signs uint64
		for tooth, word := range byTooth {
			signs |= (word >> (passes - 1 - pass) & lowBits) << tooth
		}
		negative := ^signs >> 3 & lowBits
		d[pass] = (signs^7*negative)&(7*lowBits) | negative<<3
	}
}

func (t *table) multiply(d *digits) (p point) {
	p.y.One()
	p.z.One()
	var a addend
	for pass := range d {
		if pass > 0 {
			p.double()
		}
		for row := range rows {
			a.lookup(&t[row], uint8(d[pass]>>(8*row)))
			p.add(&a)
		}
	}
	return p
}

// lookup reads the whole row, whatever the digit.
func (a *addend) lookup(row *[entries]addend, digit uint8) {
	for j := range row {
		hit := subtle.ConstantTimeByteEq(digit&7, uint8(j))
		a.yPlusX.Select(&row[j].yPlusX, &a.yPlusX, hit)
		a.yMinusX.Select(&row[j].yMinusX, &a.yMinusX, hit)
		a.xy2d.Select(&row[j].xy2d, &a.xy2d, hit)
	}
	negative := int(digit >> 3)
	a.yPlusX.Swap(&a.yMinusX, negative)
	a.xy2d.Select(new(field.Element).Negate(&a.xy2d), &a.xy2d, negative)
}

// add and double are the complete formulas of Hisil, Wong, Carter and Dawson,
// "Twisted Edwards Curves Revisited", with their letters.
func (p *point) add(q *addend) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), &q.yMinusX)
	b.Multiply(b.Add(&p.y, &p.x), &q.yPlusX)
	c.Multiply(&p.t, &q.xy2d)
	d.Add(&p.z, &p.z)
	p.set(e.Subtract(&b, &a), f.Subtract(&d, &c), g.Add(&d, &c), h.Add(&b, &a))
}

func (p *point) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Square(&p.z)
	c.Add(&c, &c)
	h.Add(&a, &b)
	e.Subtract(&h, e.Square(e.Add(&p.x, &p.y)))
	g.Subtract(&a, &b)
	p.set(&e, f.Add(&c, &g), &g, &h)
}

func (p *point) set(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}
