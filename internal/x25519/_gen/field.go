package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
	lanes    = 8
)

type (
	vector = reg.VecVirtual
	tight  [limbs]vector
	loose  [limbs]vector
)

var (
	state          reg.Register
	mask, nineteen vector
	bias           [limbs]vector // 1024p, limb by limb: more than any product's limbs
)

// begin starts a function whose first argument, called s, is its elements.
func begin(name, signature, doc string) {
	build.TEXT(name, build.NOSPLIT, signature)
	build.Pragma("noescape")
	build.Doc(doc)
	state = build.Load(build.Param("s"), build.GP64())
	mask, nineteen = constant(limbMask), constant(19)
	high := constant(limbMask << 10)
	bias = [limbs]vector{constant((limbMask - 18) << 10), high, high, high, high}
}

func end() {
	build.VZEROUPPER()
	build.RET()
}

func constant(c uint64) vector {
	r, v := build.GP64(), build.ZMM()
	build.MOVQ(operand.U64(c), r)
	build.VPBROADCASTQ(r, v)
	return v
}

func address(field, limb int) operand.Mem {
	return operand.Mem{Base: state, Disp: 64 * (limbs*field + limb)}
}

func load[E tight | loose](field int) (e E) {
	for i := range limbs {
		e[i] = build.ZMM()
		build.VMOVDQU64(address(field, i), e[i])
	}
	return e
}

func store[E tight | loose](field int, e E) {
	for i := range limbs {
		build.VMOVDQU64(e[i], address(field, i))
	}
}

// choose loads both fields whole: a masked load might skip the memory.
func choose(k reg.OpmaskVirtual, ifSet, ifClear int) tight {
	a, b := load[tight](ifSet), load[tight](ifClear)
	for i := range limbs {
		build.VPBLENDMQ(a[i], b[i], k, b[i])
	}
	return b
}

// add and sub take products, whose limbs are below 2^61 - 2^15. All but what is
// subtracted may also be a sum or difference of two: the result is below 2^63.
func add(a, b loose) (c loose) {
	for i := range limbs {
		c[i] = build.ZMM()
		build.VPADDQ(a[i], b[i], c[i])
	}
	return c
}

func sub(a, b loose) loose {
	c := add(a, bias)
	for i := range limbs {
		build.VPSUBQ(b[i], c[i], c[i])
	}
	return c
}

// carry moves each limb's excess, at most 13 bits, one limb up; 2^255 is 19.
func (a loose) carry() (c tight) {
	var excess [limbs]vector
	for i := range limbs {
		excess[i], c[i] = build.ZMM(), build.ZMM()
		build.VPSRLQ(operand.U8(limbBits), a[i], excess[i])
		build.VPANDQ(mask, a[i], c[i])
	}
	build.VPMADD52LUQ(nineteen, excess[limbs-1], c[0])
	for i := 1; i < limbs; i++ {
		build.VPADDQ(excess[i-1], c[i], c[i])
	}
	return c
}

// columns is a product before reduction. IFMA splits a partial product at bit
// 52 and the radix is 2^51, so high halves count twice: they are summed first,
// and doubled. A column is nil while it is zero.
type columns [2 * limbs]vector

func (c *columns) at(k int) vector {
	if c[k] == nil {
		c[k] = build.ZMM()
		build.VPXORQ(mask, mask, c[k])
	}
	return c[k]
}

func (c *columns) double() {
	for _, v := range c {
		if v != nil {
			build.VPADDQ(v, v, v)
		}
	}
}

// reduce folds the top five columns down. A column is at most 14 times 2^52,
// and a limb of the result at most 1 + 19×14 times 2^52, which is below 2^61.
func (c *columns) reduce() loose {
	for i, v := range c[limbs:] {
		if v != nil {
			build.VPMULLQ(nineteen, v, v)
			build.VPADDQ(v, c[i], c[i])
		}
	}
	return loose(c[:limbs])
}

func mul(a, b tight) loose { return product(a[:], b[:]) }

func product(a, b []vector) loose {
	var c columns
	for i := range a {
		for j := range b {
			build.VPMADD52HUQ(a[i], b[j], c.at(i+j+1))
		}
	}
	c.double()
	for i := range a {
		for j := range b {
			build.VPMADD52LUQ(a[i], b[j], c.at(i+j))
		}
	}
	return c.reduce()
}

// square computes each cross product once, and so doubles once more.
func square(a tight) loose {
	var c columns
	for i := range limbs {
		for j := range i {
			build.VPMADD52HUQ(a[i], a[j], c.at(i+j+1))
		}
	}
	c.double()
	for i := range limbs {
		build.VPMADD52HUQ(a[i], a[i], c.at(2*i+1))
		for j := range i {
			build.VPMADD52LUQ(a[i], a[j], c.at(i+j))
		}
	}
	c.double()
	for i := range limbs {
		build.VPMADD52LUQ(a[i], a[i], c.at(2*i))
	}
	return c.reduce()
}
