// This program writes step_amd64.s: one step of the Montgomery ladder for
// eight independent points, in AVX-512 IFMA. It is a module of its own so that
// Wick does not depend on avo.
//
// A field element is five limbs in radix 2^51, and a register holds one limb
// of eight elements. IFMA reads only the low 52 bits of a factor, so the code
// has two types: a tight element has limbs below 2^52 and can be multiplied,
// a loose one must be carried first.
//
// The step has no branch, and its addresses depend only on its arguments'.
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
	a24      = 121665
)

type (
	vector = reg.VecVirtual
	tight  [limbs]vector
	loose  [limbs]vector
)

// The elements of a ladder, as in ladder_amd64.go.
const (
	x1 = iota
	x2
	z2
	x3
	z3
	t0
	t1
	t2
	t3
)

var (
	state          reg.Register
	mask, nineteen vector
	bias           [limbs]vector // 1024p, limb by limb: more than any product's limbs
)

func main() {
	build.ConstraintExpr("!purego")
	build.TEXT("step", build.NOSPLIT, "func(l *[9][5][8]uint64, swaps *[8]uint64, bit uint64)")
	build.Pragma("noescape")
	build.Doc("step advances eight ladders. It exchanges the two points first in each lane whose word in swaps has bit set.")
	state = build.Load(build.Param("l"), build.GP64())
	bit, swap := build.ZMM(), build.K()
	build.VPBROADCASTQ(build.Load(build.Param("bit"), build.GP64()), bit)
	build.VPTESTMQ(operand.Mem{Base: build.Load(build.Param("swaps"), build.GP64())}, bit, swap)

	mask, nineteen = constant(limbMask), constant(19)
	high := constant(limbMask << 10)
	bias = [limbs]vector{constant((limbMask - 18) << 10), high, high, high, high}

	// The letters are those of RFC 7748, section 5. The sum of the two points
	// is the same in either order, so only the one to be doubled is selected.
	x, z := load[loose](x2), load[loose](z2)
	store(t0, add(x, z).carry()) // A
	store(t1, sub(x, z).carry()) // B
	x, z = load[loose](x3), load[loose](z3)
	store(t2, add(x, z).carry()) // C
	store(t3, sub(x, z).carry()) // D

	store(x3, mul(load[tight](t3), load[tight](t0))) // DA
	store(z3, mul(load[tight](t2), load[tight](t1))) // CB
	store(x2, square(choose(swap, t2, t0)))          // AA
	store(z2, square(choose(swap, t3, t1)))          // BB

	x, z = load[loose](x3), load[loose](z3)
	store(t0, sub(x, z).carry()) // DA - CB
	store(t1, add(x, z).carry()) // DA + CB
	x, z = load[loose](x2), load[loose](z2)
	store(t2, sub(x, z).carry()) // E

	store(t0, square(load[tight](t0)).carry())
	e := load[tight](t2)
	store(t3, add(load[loose](x2), product(e[:], []vector{constant(a24)})).carry())
	store(x3, square(load[tight](t1)))
	store(x2, mul(load[loose](x2).carry(), load[loose](z2).carry()))
	store(z3, mul(load[tight](x1), load[tight](t0)))
	store(z2, mul(load[tight](t2), load[tight](t3)))

	build.VZEROUPPER()
	build.RET()
	build.Generate()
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

// add and sub take products, whose limbs are below 2^61 - 2^15.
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
