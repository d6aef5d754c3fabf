package x25519

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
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
func (e *Exchange) Start(scalar *[32]byte) { setEighth(&e.eighth, scalar) }

// Blind multiplies the secret by an X25519 private key.
func (e *Exchange) Blind(scalar *[32]byte) {
	var s edwards25519.Scalar
	setEighth(&s, scalar)
	for range 3 {
		s.Add(&s, &s)
	}
	e.eighth.Multiply(&e.eighth, &s)
}

// setEighth sets s to an eighth of the clamped key. That is below the group's order, so it needs no reduction.
func setEighth(s *edwards25519.Scalar, key *[32]byte) {
	var b [32]byte
	for i := range len(b) - 1 {
		b[i] = key[i]>>3 | key[i+1]<<5
	}
	b[31] = (key[31]&127 | 64) >> 3
	_, _ = s.SetCanonicalBytes(b[:]) // it is below 2^252
}

var oneHalf = func() *edwards25519.Scalar {
	two, _ := new(edwards25519.Scalar).SetCanonicalBytes((&[32]byte{2})[:])
	return two.Invert(two)
}()

// A multiple is one multiplication of a known point.
type multiple struct {
	base   *Base
	digits digits
}

// A workspace is pooled, being too large for the stack of a passing goroutine.
type workspace struct {
	multiples [maxShared]multiple
	results   [maxShared]fraction
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// ExchangeAll multiplies the generator and each Peer by the secret.
func ExchangeAll(exchanges []Exchange) {
	w := workspaces.Get().(*workspace)
	for batch := range slices.Chunk(exchanges, maxShared/2) {
		us := w.results[:2*len(batch)]
		// The results are all the public points, and then all the shared ones. The first, so far as they fill the lanes, are wide.
		wide := 0
		for ; fastest != nil && wide+fastest.lanes <= len(batch); wide += fastest.lanes {
			fastest.wideComb(us[wide:], batch[wide:])
		}
		for i := range batch {
			shared := &w.multiples[len(batch)+i]
			shared.base = batch[i].Peer
			shared.digits.set(&batch[i].eighth)
			w.multiples[i] = multiple{generator, shared.digits}
		}
		combAll(us[wide:], w.multiples[wide:len(us)])

		// No point has low order, and no X25519 key is a multiple of the group's
		// order. So no result is the identity.
		divideAll(us)
		for i := range batch {
			copy(batch[i].Public[:], us[i].above.Bytes())
			copy(batch[i].Shared[:], us[len(batch)+i].above.Bytes())
		}
	}
	*w = workspace{}
	workspaces.Put(w)
}

func combAll(us []fraction, multiples []multiple) {
	if fastest == nil {
		for i := range multiples {
			p := multiples[i].base.table().multiply(&multiples[i].digits)
			us[i] = p.montgomery()
		}
		return
	}
	// Multiples come in pairs, and a pair is already quicker in lanes.
	for i := 0; i < len(multiples); i += fastest.lanes {
		fastest.comb(us[i:], multiples[i:min(i+fastest.lanes, len(multiples))])
	}
}
