// Package x25519 does the curve arithmetic of Sphinx in batches. [MultiplyAll]
// is for a hop, which gets any point, and runs the Montgomery ladder.
// [ExchangeAll] is for a sender, which knows its points ahead, and runs a comb
// over their tables. Every result is that of RFC 7748's X25519, and no branch or
// address depends on a secret.
//
// Where the processor has AVX-512 IFMA, eight multiplications run at once, each
// in a lane of the vectors. The purego build tag leaves all assembly out.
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
	if fastest == nil {
		for i := range products {
			p := &products[i]
			point := x25519.Key(p.Point)
			x25519.Shared((*x25519.Key)(&p.Point), (*x25519.Key)(&p.Scalar), &point)
		}
		return
	}
	var results [maxLanes]fraction
	for batch := range slices.Chunk(products, fastest.lanes) {
		us := results[:len(batch)]
		fastest.ladder(us, batch)
		divideAll(us)
		for i := range batch {
			copy(batch[i].Point[:], us[i].above.Bytes())
		}
	}
	clear(results[:])
}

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
