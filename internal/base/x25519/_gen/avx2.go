package main

import (
	"math"
	"math/bits"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// avx2 has four lanes and sixteen registers. Its integer multiplier takes only
// 32 bits, so products come from the floating-point one, which takes 53, as in
// Emmart, Zheng and Weems, "Faster Modular Exponentiation Using Double Precision
// Floating Point Arithmetic on the GPU". Every number here is a whole one below
// 2^104. None is subnormal, infinite or NaN, which alone can take a processor longer.
type avx2 struct{}

func (avx2) register() reg.VecVirtual { return build.YMM() }
func (avx2) move(from, to value)      { build.VMOVDQU(from, to) }
func (avx2) and(a, b, to value)       { build.VPAND(a, b, to) }

func (avx2) addTimes19(small, to value) {
	v := build.YMM()
	build.VPMULUDQ(constant(19), small, v)
	build.VPADDQ(v, to, to)
}

func float(f float64) value { return constant(math.Float64bits(f)) }

// toFloat converts a limb below 2^52, by making it the mantissa of 2^52.
func toFloat(limb value) value {
	f := build.YMM()
	build.VPOR(float(0x1p52), inRegister(limb), f)
	build.VSUBPD(float(0x1p52), f, f)
	return f
}

func toFloats(a tight) (f [limbs]value) {
	for i := range limbs {
		f[i] = toFloat(a[i])
	}
	return f
}

// A column is a sum of the bits of floats. Each is a half of a partial product
// plus a known anchor, and the anchors are taken off together at the end. Until
// then the sum wraps around, harmlessly.
type column struct {
	sum     value // nil while there is nothing in it
	anchors uint64
}

func (c *column) add(v value, anchors uint64) {
	if c.sum == nil {
		c.sum = v
	} else {
		build.VPADDQ(v, c.sum, c.sum)
	}
	c.anchors += anchors
}

// avx2Columns is a product before reduction.
type avx2Columns [2 * limbs]column

const (
	highAnchor = 0x1p103
	lowAnchor  = 0x3p51
)

// anchors are in registers, since a Zen 3 reads only two vectors from memory in a cycle.
type anchors struct{ high, both value }

func loadAnchors() anchors {
	return anchors{inRegister(float(highAnchor)), inRegister(float(highAnchor + lowAnchor))}
}

// multiply splits a×b, which is below 2^103, into high×2^51 + low, and adds low
// to column k and high to the next.
//
// Floats from 2^103 to 2^104 are 2^51 apart, so adding highAnchor rounds the
// product to high×2^51 and leaves high in the mantissa. A fused multiply-add
// then finds what was rounded off, exactly. That is low, within ±2^50; adding
// lowAnchor puts it between 2^52 and 2^53, where floats are 1 apart.
func (c *avx2Columns) multiply(with anchors, k int, a, b value) {
	high := build.YMM()
	low := build.YMM()
	build.VMOVDQU(with.high, high)
	build.VFMADD231PD(a, b, high)
	build.VSUBPD(with.both, high, low)
	build.VFMSUB231PD(a, b, low)
	c[k+1].add(high, math.Float64bits(highAnchor))
	c[k].add(low, math.Float64bits(lowAnchor))
}

// fold adds 19 times a finished column to the fifth below, and frees its register.
func (c *avx2Columns) fold(k int) {
	v := c[k].sum
	times19 := build.YMM()
	build.VPSLLQ(operand.U8(4), v, times19)
	build.VPADDQ(v, times19, times19)
	build.VPADDQ(v, v, v)
	build.VPADDQ(v, times19, times19)
	c[k-limbs].add(times19, 19*c[k].anchors)
}

// finish takes the anchors off, and adds 128p so that no limb is negative.
// Counting the folded ones 19 times, a limb has at most 77 lows, within ±2^50,
// and 95 highs, below 2^51 + 2^19. So it ends between 89 and 262 times 2^51.
func (c *avx2Columns) finish() (r loose) {
	for i := range limbs {
		r[i] = plus(c[i].sum, constant(limbOfP(i)<<7-c[i].anchors))
	}
	return r
}

// product works from the top down, so that only six columns are open at a time.
func (avx2) product(x tight, y []value) loose {
	a := toFloats(x)
	with := loadAnchors()
	var c avx2Columns
	for j := len(y) - 1; j >= 0; j-- {
		b := toFloat(y[j])
		for i := limbs - 1; i >= 0; i-- {
			c.multiply(with, i+j, a[i], b)
		}
		c.fold(limbs + j)
	}
	return c.finish()
}

// square computes each cross product once, and doubles their sums. It too works from the top down.
func (avx2) square(x tight) loose {
	a := toFloats(x)
	with := loadAnchors()
	var c, cross avx2Columns
	for k := len(c) - 2; k >= 0; k-- {
		for i := min(k, limbs-1); 2*i > k; i-- {
			cross.multiply(with, k, a[i], a[k-i])
		}
		if done := cross[k+1]; done.sum != nil {
			c[k+1].add(plus(done.sum, done.sum), 2*done.anchors)
		}
		if k%2 == 0 {
			c.multiply(with, k, a[k/2], a[k/2])
		}
		if k+1 >= limbs {
			c.fold(k + 1)
		}
	}
	return c.finish()
}

// blend picks by the top bit of each lane of mask.
func blend(mask, ifSet, ifClear value) value {
	v := build.YMM()
	build.VBLENDVPD(mask, ifSet, inRegister(ifClear), v)
	return v
}

func (avx2) where(words, bit value) chooser {
	bit = inRegister(bit)
	set := build.YMM()
	saved := build.AllocLocal(32) // a product leaves no register to keep it in
	build.VPAND(words, bit, set)
	build.VPCMPEQQ(bit, set, set)
	build.VMOVDQU(set, saved)
	return func(ifSet, ifClear int) (c tight) {
		mask := inRegister(saved)
		a := stored[tight](ifSet)
		b := stored[tight](ifClear)
		for i := range limbs {
			c[i] = blend(mask, a[i], b[i])
		}
		return c
	}
}

// Each bit of a digit halves the eight entries, and as they get fewer the lanes
// share a register: four entries of one lane, two of two, one of four.
func (avx2) lookup(at int, rows reg.Register, digits value) {
	// mask puts a bit of the named lanes' digits on top, for blend.
	mask := func(bit int, lanes ...int) value {
		v := build.YMM()
		build.VPERMQ(operand.U8(lanes[0]|lanes[1]<<2|lanes[2]<<4|lanes[3]<<6), digits, v)
		build.VPSLLQ(operand.U8(63-bit), v, v)
		return v
	}
	var row [4]reg.Register
	var byBit2 [4]value
	for lane := range row {
		row[lane] = build.GP64()
		byBit2[lane] = mask(2, lane, lane, lane, lane)
		build.MOVQ(operand.Mem{Base: rows, Disp: 8 * lane}, row[lane])
	}
	byBit1 := [2]value{mask(1, 0, 0, 2, 2), mask(1, 1, 1, 3, 3)}
	byBit0 := mask(0, 0, 1, 2, 3)

	for e := range 3 {
		for i := range limbs {
			four := func(lane int) value {
				entries := address(row[lane], e, i)
				return blend(byBit2[lane], entries.Offset(32), entries)
			}
			two := func(lane int) value { // of this lane, and of the second after it
				a := four(lane)
				b := four(lane + 2)
				first := build.YMM()
				last := build.YMM()
				build.VPERM2F128(operand.U8(0x20), b, a, first)
				build.VPERM2F128(operand.U8(0x31), b, a, last)
				return blend(byBit1[lane], last, first)
			}
			a := two(0)
			b := two(1)
			first := build.YMM()
			last := build.YMM()
			build.VUNPCKLPD(b, a, first)
			build.VUNPCKHPD(b, a, last)
			build.VMOVDQU(blend(byBit0, last, first), address(state, at+e, i))
		}
	}
}

// AVX2 permutes only halves of words by a register, so digit d asks for halves 2d and 2d+1.
func (avx2) permuter(digits value) func(value) value {
	halves := build.YMM()
	build.VPSHUFD(operand.U8(0xa0), plus(digits, digits), halves)
	build.VPOR(constant(1<<32), halves, halves)
	return func(words value) value {
		v := build.YMM()
		build.VPERMD(words, halves, v)
		return v
	}
}

func (avx2) blender(digits value, bit int) func(ifSet, ifClear value) value {
	mask := build.YMM()
	build.VPSLLQ(operand.U8(bits.LeadingZeros64(uint64(bit))), digits, mask)
	return func(ifSet, ifClear value) value { return blend(mask, ifSet, ifClear) }
}
