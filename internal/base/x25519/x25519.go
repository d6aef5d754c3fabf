// Package x25519 does the curve arithmetic of Sphinx in batches. [MultiplyAll]
// is for a hop, which gets any point, and runs the Montgomery ladder.
// [ExchangeAll] is for a sender, which knows its points ahead, and runs a comb
// over their tables. Every result is that of RFC 7748's X25519, and no branch or
// address depends on a secret.
//
// Several multiplications run at once, each in a lane of the processor's
// vectors: eight with AVX-512 IFMA, four with AVX2. Other processors do one at a
// time, and so does a build with the purego tag, which leaves all assembly out.
package x25519

import (
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519"
)

// A Product is one multiplication of any point by a scalar.
type Product struct {
	Scalar, Point [32]byte
}

// MultiplyAll replaces each Point with X25519(Scalar, Point), which is all
// zeros if the point has low order.
func MultiplyAll(products []Product) {
	n := fastest.worthLanes(len(products))
	var results [maxShared]fraction
	for batch := range slices.Chunk(products[:n], maxShared) {
		us := results[:len(batch)]
		for i := 0; i < len(batch); i += fastest.lanes {
			fastest.ladder(us[i:], batch[i:min(i+fastest.lanes, len(batch))])
		}
		divideAll(us)
		for i := range batch {
			copy(batch[i].Point[:], us[i].above.Bytes())
		}
	}
	clear(results[:])

	for i := n; i < len(products); i++ {
		p := &products[i]
		point := x25519.Key(p.Point)
		x25519.Shared((*x25519.Key)(&p.Point), (*x25519.Key)(&p.Scalar), &point)
	}
}

// maxShared is how many multiplications share an inversion. By then it is a
// small part of their cost.
const maxShared = 32

// A fraction is a result that still has to be divided out.
type fraction struct{ above, below field.Element }

// divideAll leaves each fraction's value in its above, for the price of one
// inversion and four multiplications each (Montgomery's trick). One below that
// is zero would make every value zero.
func divideAll(fractions []fraction) {
	var all field.Element
	all.One()
	for i := range fractions {
		f := &fractions[i]
		f.above.Multiply(&f.above, &all)
		all.Multiply(&all, &f.below)
	}
	all.Invert(&all)
	for i := len(fractions) - 1; i >= 0; i-- {
		f := &fractions[i]
		f.above.Multiply(&f.above, &all)
		all.Multiply(&all, &f.below)
	}
}
