// Package x25519 does the curve arithmetic of Sphinx in batches: eight
// multiplications at once where the processor has AVX-512 IFMA, and with tables
// for points that are used often. Every result is that of RFC 7748's X25519,
// and no branch or address depends on a secret.
//
// The purego build tag leaves all assembly out.
package x25519

import (
	"encoding/binary"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
)

// lanes is how many multiplications AVX-512 does at once.
const lanes = 8

// An elements is eight field elements, limb by limb, in radix 2^51.
type elements = [5][lanes]uint64

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// setLane ignores the top bit, as RFC 7748 asks.
func setLane(e *elements, lane int, b *[32]byte) {
	for i := range e {
		at := min(i*limbBits/8, len(b)-8)
		e[i][lane] = binary.LittleEndian.Uint64(b[at:]) >> (i*limbBits - 8*at) & limbMask
	}
}

// A Product is one multiplication of any point by a scalar.
type Product struct {
	Scalar, Point [32]byte
}

// MultiplyAll replaces each Point with X25519(Scalar, Point), which is all
// zeros if the point has low order. It clamps the scalars in place.
func MultiplyAll(products []Product) {
	for batch := range slices.Chunk(products, lanes) {
		for i := range batch {
			s := &batch[i].Scalar
			s[0], s[31] = s[0]&248, s[31]&127|64
		}
		if hasLanes {
			multiplyLanes(batch)
			continue
		}
		for i := range batch {
			p := &batch[i]
			point := x25519.Key(p.Point)
			x25519.Shared((*x25519.Key)(&p.Point), (*x25519.Key)(&p.Scalar), &point)
		}
	}
}
