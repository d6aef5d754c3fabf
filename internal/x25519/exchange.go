package x25519

import (
	"slices"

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

var oneEighth = func() *edwards25519.Scalar {
	eight, _ := new(edwards25519.Scalar).SetCanonicalBytes((&[32]byte{8})[:])
	return eight.Invert(eight)
}()

// ExchangeAll multiplies the generator and each Peer by the secret.
func ExchangeAll(exchanges []Exchange) {
	if hasLanes {
		exchangeInLanes(exchanges)
	} else {
		exchangeByTables(exchanges)
	}
}

// exchangeInLanes is as quick as tables even for one exchange, and spares
// their memory.
func exchangeInLanes(exchanges []Exchange) {
	var products [lanes]Product
	defer clear(products[:])
	for batch := range slices.Chunk(exchanges, lanes/2) {
		for i := range batch {
			var secret [32]byte
			var carry byte
			for j, b := range batch[i].eighth.Bytes() {
				secret[j], carry = b<<3|carry, b>>5
			}
			products[2*i] = Product{secret, generator.u}
			products[2*i+1] = Product{secret, batch[i].Peer.u}
		}
		multiplyLanes(products[:2*len(batch)])
		for i := range batch {
			batch[i].Public, batch[i].Shared = products[2*i].Point, products[2*i+1].Point
		}
	}
}

func exchangeByTables(exchanges []Exchange) {
	// Montgomery's u is (Z+Y)/(Z-Y). No point here is the identity, so Z ≠ Y.
	n := 2 * len(exchanges)
	scratch := make([]field.Element, 3*n)
	above, below := scratch[:n], scratch[n:2*n]
	for i := range exchanges {
		e := &exchanges[i]
		digits := signedDigits(&e.eighth)
		for j, base := range [2]*Base{generator, e.Peer} {
			p := base.table().multiply(&digits)
			above[2*i+j].Add(&p.z, &p.y)
			below[2*i+j].Subtract(&p.z, &p.y)
		}
	}
	invertAll(below, scratch[2*n:])
	for i := range exchanges {
		e := &exchanges[i]
		for j, out := range [2]*[32]byte{&e.Public, &e.Shared} {
			u := &above[2*i+j]
			copy(out[:], u.Multiply(u, &below[2*i+j]).Bytes())
		}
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
