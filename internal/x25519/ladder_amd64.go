//go:build !purego

package x25519

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate go run -C _gen . -out ../lanes_amd64.s -stubs ../lanes_amd64.go -pkg x25519

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// A ladder is RFC 7748's variables, and four more for step to work in.
type ladder = [9]elements

const (
	x1 = iota
	x2
	z2
	x3
	z3
)

// Ladders come from the heap because there, unlike on the stack, their size
// aligns them to cache lines.
var ladders = sync.Pool{New: func() any { return new(ladder) }}

// multiplyLanes replaces each of up to eight points with its multiple. It does
// not clamp the scalars, which must be even: the last step's swap is not undone.
func multiplyLanes(products []Product) {
	l := ladders.Get().(*ladder)
	var swaps [4][lanes]uint64
	for lane := range products {
		p := &products[lane]
		setLane(&l[x1], lane, &p.Point)
		l[x2][0][lane], l[z3][0][lane] = 1, 1
		// A step swaps where a bit of the scalar differs from the one above.
		var above uint64
		for i := len(swaps) - 1; i >= 0; i-- {
			word := binary.LittleEndian.Uint64(p.Scalar[8*i:])
			swaps[i][lane], above = word^(word>>1|above<<63), word
		}
	}
	l[x3] = l[x1]
	for i := 255; i >= 0; i-- {
		step(l, &swaps[i/64], 1<<(i%64))
	}

	// A point of low order ends with z = 0. It must come out as zero, and not
	// spoil the inversion that it shares with the others.
	var xs, zs, scratch [lanes]field.Element
	var zero, one field.Element
	one.One()
	for lane := range products {
		x, z := getLane(&l[x2], lane), getLane(&l[z2], lane)
		low := z.Equal(&zero)
		xs[lane].Select(&zero, &x, low)
		zs[lane].Select(&one, &z, low)
	}
	invertAll(zs[:len(products)], scratch[:])
	for lane := range products {
		copy(products[lane].Point[:], xs[lane].Multiply(&xs[lane], &zs[lane]).Bytes())
	}
	clear(swaps[:])
	clear(l[:])
	ladders.Put(l)
}

func getLane(e *elements, lane int) (v field.Element) {
	// If the second round of carries overflows, it leaves the lowest limb
	// small, so that every limb ends below 2^51.
	var limbs [len(e)]uint64
	for i := range limbs {
		limbs[i] = e[i][lane]
	}
	for range 2 {
		var carry uint64
		for i, limb := range limbs {
			limbs[i], carry = (limb+carry)&limbMask, (limb+carry)>>limbBits
		}
		limbs[0] += 19 * carry
	}
	var b [32]byte
	for i := range 4 {
		shift := i * (64 - limbBits)
		binary.LittleEndian.PutUint64(b[8*i:], limbs[i]>>shift|limbs[i+1]<<(limbBits-shift))
	}
	_, _ = v.SetBytes(b[:]) // the size is right
	return v
}
