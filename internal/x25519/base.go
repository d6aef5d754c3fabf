package x25519

import (
	"crypto/subtle"
	"errors"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A Base is a public key that will be multiplied often. It is safe for
// concurrent use.
type Base struct {
	u    [32]byte
	once sync.Once
	tab  *table // 30 KiB, so only built for keys that get used
}

var generator = &Base{u: [32]byte{9}}

// NewBase checks that u is the canonical encoding of a point on the curve,
// whose order is not low.
func NewBase(u [32]byte) (*Base, error) {
	if _, err := timesEight(&u); err != nil {
		return nil, err
	}
	return &Base{u: u}, nil
}

// PublicBase returns the public key of an X25519 private key.
func PublicBase(scalar *[32]byte) *Base {
	s, _ := new(edwards25519.Scalar).SetBytesWithClamping(scalar[:]) // the size is right
	return &Base{u: [32]byte(new(edwards25519.Point).ScalarBaseMult(s).BytesMontgomery())}
}

// Bytes returns the public key.
func (b *Base) Bytes() [32]byte { return b.u }

func (b *Base) table() *table {
	b.once.Do(func() {
		p, _ := timesEight(&b.u) // checked when b was made
		b.tab = newTable(p)
	})
	return b.tab
}

// timesEight maps u to the Edwards curve, where additions are cheap, and
// clears the cofactor as X25519's clamping would. The sign of x is arbitrary,
// since P and -P have the same u.
func timesEight(u *[32]byte) (*edwards25519.Point, error) {
	var x, y, one field.Element
	_, _ = x.SetBytes(u[:]) // the size is right
	if [32]byte(x.Bytes()) != *u {
		return nil, errors.New("the point's encoding is not canonical")
	}
	one.One()
	y.Invert(y.Add(&x, &one))
	y.Multiply(&y, x.Subtract(&x, &one))
	p, err := new(edwards25519.Point).SetBytes(y.Bytes())
	if err != nil {
		return nil, errors.New("the point is not on the curve")
	}
	if p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, errors.New("the point has low order")
	}
	return p, nil
}

// A table holds, in row i, the first eight multiples of 256^i times a point.
// The edwards25519 package has such a table only for the generator.
type table [32][8]addend

// An addend is an affine point in the form that is cheapest to add.
type addend struct{ yPlusX, yMinusX, xy2d field.Element }

// A point is in extended coordinates.
type point struct{ x, y, z, t field.Element }

// twoD is twice the Edwards curve's d, which is -121665/121666.
var twoD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Mult32(one, 121666)
	return d.Negate(d.Mult32(d.Invert(d), 2*121665))
}()

func newTable(p *edwards25519.Point) *table {
	t := new(table)
	zs := make([]field.Element, 0, len(t)*len(t[0]))
	for i := range t {
		q := edwards25519.NewIdentityPoint()
		for j := range t[i] {
			x, y, z, xy := q.Add(q, p).ExtendedCoordinates()
			t[i][j].yPlusX.Add(y, x)
			t[i][j].yMinusX.Subtract(y, x)
			t[i][j].xy2d.Multiply(xy, twoD)
			zs = append(zs, *z)
		}
		for range 5 { // from 8p to 256p
			q.Double(q)
		}
		p = q
	}
	invertAll(zs, make([]field.Element, len(zs)))
	for k := range zs {
		a := &t[k/8][k%8]
		a.yPlusX.Multiply(&a.yPlusX, &zs[k])
		a.yMinusX.Multiply(&a.yMinusX, &zs[k])
		a.xy2d.Multiply(&a.xy2d, &zs[k])
	}
	return t
}

// signedDigits writes s in base 16 with digits from -8 to 8, lowest first.
func signedDigits(s *edwards25519.Scalar) (digits [64]int8) {
	for i, b := range s.Bytes() {
		digits[2*i], digits[2*i+1] = int8(b&15), int8(b>>4)
	}
	for i := range len(digits) - 1 {
		carry := (digits[i] + 8) >> 4
		digits[i] -= carry << 4
		digits[i+1] += carry
	}
	return digits
}

// multiply sums the odd digits' entries, multiplies by 16, and adds the even
// digits' entries.
func (t *table) multiply(digits *[64]int8) (p point) {
	p.y.One()
	p.z.One()
	var a addend
	for i := range t {
		a.lookup(&t[i], digits[2*i+1])
		p.add(&a)
	}
	for range 4 {
		p.double()
	}
	for i := range t {
		a.lookup(&t[i], digits[2*i])
		p.add(&a)
	}
	return p
}

// lookup reads the whole row, whatever the digit.
func (a *addend) lookup(row *[8]addend, digit int8) {
	sign := digit >> 7
	size := uint8((digit + sign) ^ sign)
	a.yPlusX.One()
	a.yMinusX.One()
	a.xy2d.Zero()
	for j := range row {
		hit := subtle.ConstantTimeByteEq(size, uint8(j+1))
		a.yPlusX.Select(&row[j].yPlusX, &a.yPlusX, hit)
		a.yMinusX.Select(&row[j].yMinusX, &a.yMinusX, hit)
		a.xy2d.Select(&row[j].xy2d, &a.xy2d, hit)
	}
	negative := int(sign & 1)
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
