// Package x25519 does the curve arithmetic of Sphinx in batches. Every result
// is that of RFC 7748's X25519, and no branch or address depends on a secret.
package x25519

import "github.com/cloudflare/circl/dh/x25519"

// A Product is one multiplication of any point by a scalar.
type Product struct {
	Scalar, Point [32]byte
}

// MultiplyAll replaces each Point with X25519(Scalar, Point), which is all
// zeros if the point has low order.
func MultiplyAll(products []Product) {
	for i := range products {
		p := &products[i]
		point := x25519.Key(p.Point)
		x25519.Shared((*x25519.Key)(&p.Point), (*x25519.Key)(&p.Scalar), &point)
	}
}
