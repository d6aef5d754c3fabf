package x25519

import (
	"errors"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A Base is a public key that will be multiplied often. It is safe for
// concurrent use.
type Base struct {
	u [32]byte

	// 7.5 KiB each, so only built for keys that get used, in the form used.
	table     func() *table
	laneTable func() *laneTable
}

var generator = newBase([32]byte{9})

func newBase(u [32]byte) *Base {
	build := func() *table {
		p, _ := timesEight(&u) // the caller has checked
		return newTable(p)
	}
	return &Base{u, sync.OnceValue(build), sync.OnceValue(func() *laneTable { return build().transpose() })}
}

// NewBase checks that u is the canonical encoding of a point on the curve,
// whose order is not low.
func NewBase(u [32]byte) (*Base, error) {
	if _, err := timesEight(&u); err != nil {
		return nil, err
	}
	return newBase(u), nil
}

// PublicBase returns the public key of an X25519 private key.
func PublicBase(scalar *[32]byte) *Base {
	s, _ := new(edwards25519.Scalar).SetBytesWithClamping(scalar[:]) // the size is right
	return newBase([32]byte(new(edwards25519.Point).ScalarBaseMult(s).BytesMontgomery()))
}

// Bytes returns the public key.
func (b *Base) Bytes() [32]byte { return b.u }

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
