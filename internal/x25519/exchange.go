package x25519

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// An Exchange is a sender's side of a chain of key exchanges. Where the hops
// multiply a point by one scalar after another, the sender multiplies the
// scalars, and so needs only two multiplications a hop, of points known ahead.
type Exchange struct {
	Peer           *Base    // set by the caller
	Public, Shared [32]byte // set by ExchangeAll

	// The secret is eight times this, so that it clears a point's cofactor as
	// an X25519 key does, even after reduction by the group's order.
	eighth edwards25519.Scalar
}

// Start sets the secret to an X25519 private key.
func (e *Exchange) Start(scalar *[32]byte) {
	e.eighth = *oneEighth
	e.Blind(scalar)
}

// Blind multiplies the secret by an X25519 private key.
func (e *Exchange) Blind(scalar *[32]byte) {
	var s edwards25519.Scalar
	_, _ = s.SetBytesWithClamping(scalar[:]) // the size is right
	e.eighth.Multiply(&e.eighth, &s)
}

var oneHalf, oneEighth = inverse(2), inverse(8)

func inverse(n byte) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetCanonicalBytes((&[32]byte{n})[:])
	return s.Invert(s)
}

// A multiple is one multiplication of a known point, and its result.
type multiple struct {
	base   *Base
	digits digits
	y, z   field.Element
}

// maxShared is how many exchanges share an inversion. By then it is a small
// part of their cost.
const maxShared = 16

// A workspace is pooled, being too large for the stack of a passing goroutine.
type workspace struct {
	multiples      [2 * maxShared]multiple
	below, scratch [2 * maxShared]field.Element
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// ExchangeAll multiplies the generator and each Peer by the secret.
func ExchangeAll(exchanges []Exchange) {
	w := workspaces.Get().(*workspace)
	for batch := range slices.Chunk(exchanges, maxShared) {
		ms, below := w.multiples[:2*len(batch)], w.below[:2*len(batch)]
		for i := range batch {
			public, shared := &ms[2*i], &ms[2*i+1]
			public.digits.set(&batch[i].eighth)
			public.base, shared.base, shared.digits = generator, batch[i].Peer, public.digits
		}
		combAll(ms)

		// Montgomery's u is (Z+Y)/(Z-Y). No point here is the identity, so Z ≠ Y.
		for i := range ms {
			below[i].Subtract(&ms[i].z, &ms[i].y)
		}
		invertAll(below, w.scratch[:])
		for i := range batch {
			for j, out := range [2]*[32]byte{&batch[i].Public, &batch[i].Shared} {
				var u field.Element
				m := &ms[2*i+j]
				copy(out[:], u.Multiply(u.Add(&m.z, &m.y), &below[2*i+j]).Bytes())
			}
		}
	}
	*w = workspace{}
	workspaces.Put(w)
}

func combAll(multiples []multiple) {
	if hasLanes {
		for batch := range slices.Chunk(multiples, lanes) {
			combLanes(batch)
		}
		return
	}
	for i := range multiples {
		m := &multiples[i]
		p := m.base.table().multiply(&m.digits)
		m.y, m.z = p.y, p.z
	}
}

// invertAll inverts elements, none of them zero, for the price of one
// inversion and three multiplications each (Montgomery's trick).
func invertAll(elements, scratch []field.Element) {
	var all, one field.Element
	all.One()
	for i := range elements {
		scratch[i] = all
		all.Multiply(&all, &elements[i])
	}
	all.Invert(&all)
	for i := len(elements) - 1; i >= 0; i-- {
		one.Multiply(&all, &scratch[i])
		all.Multiply(&all, &elements[i])
		elements[i] = one
	}
}
