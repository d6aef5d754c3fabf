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

var (
	oneHalf   = inverse(2)
	oneEighth = inverse(8)
)

func inverse(n byte) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetCanonicalBytes((&[32]byte{n})[:])
	return s.Invert(s)
}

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
		ms := w.multiples[:2*len(batch)]
		us := w.results[:2*len(batch)]
		for i := range batch {
			public := &ms[2*i]
			shared := &ms[2*i+1]
			public.digits.set(&batch[i].eighth)
			public.base = generator
			shared.base = batch[i].Peer
			shared.digits = public.digits
		}
		combAll(us, ms)

		// No point has low order, and no X25519 key is a multiple of the group's
		// order. So no result is the identity.
		divideAll(us)
		for i := range batch {
			copy(batch[i].Public[:], us[2*i].above.Bytes())
			copy(batch[i].Shared[:], us[2*i+1].above.Bytes())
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
