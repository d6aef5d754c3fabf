// This program writes a step of the ladder for AVX2 in the usual way, with ten
// limbs in radix 2^25.5 and VPMULUDQ, to be timed against the floating-point one.
package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

type element [10]operand.Op

var (
	state     reg.Register
	constants = make(map[uint64]operand.Mem)
)

func constant(c uint64) operand.Op {
	if _, ok := constants[c]; !ok {
		constants[c] = build.GLOBL(fmt.Sprintf("x%x", c), build.RODATA|build.NOPTR)
		for at := 0; at < 32; at += 8 {
			build.DATA(at, operand.U64(c))
		}
	}
	return constants[c]
}

func bits(i int) int    { return 26 - i%2 }
func mask(i int) uint64 { return 1<<bits(i) - 1 }

func at(n int) (e element) {
	for i := range e {
		e[i] = operand.Mem{Base: state, Disp: 32 * (10*n + i)}
	}
	return e
}

func load(v operand.Op) operand.Op {
	if !operand.IsMem(v) {
		return v
	}
	r := build.YMM()
	build.VMOVDQU(v, r)
	return r
}

func apply(op func(a, b, c operand.Op), a, b operand.Op) operand.Op {
	r := build.YMM()
	op(b, load(a), r)
	return r
}

func plus(a, b operand.Op) operand.Op {
	return apply(func(a, b, c operand.Op) { build.VPADDQ(a, b, c) }, a, b)
}

func minus(i int, a, b operand.Op) operand.Op {
	twoP := 2 * mask(i)
	if i == 0 {
		twoP -= 36
	}
	return apply(func(a, b, c operand.Op) { build.VPSUBQ(a, b, c) }, plus(a, constant(twoP)), b)
}

func times(a, b operand.Op) operand.Op {
	return apply(func(a, b, c operand.Op) { build.VPMULUDQ(a, b, c) }, a, b)
}

func (h *element) accumulate(k int, v operand.Op) {
	if h[k] == nil {
		h[k] = v
	} else {
		build.VPADDQ(v, h[k], h[k])
	}
}

func (h *element) carryInto(to int) {
	for _, i := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		excess := build.YMM()
		build.VPSRLQ(operand.U8(bits(i)), h[i], excess)
		build.VPAND(constant(mask(i)), h[i], h[i])
		h.accumulate((i+1)%10, excess)
		if i == 9 {
			h.accumulate(0, plus(excess, excess))
			build.VPSLLQ(operand.U8(4), excess, excess)
			h.accumulate(0, excess)
		}
	}
	for i, m := range at(to) {
		build.VMOVDQU(h[i], m)
	}
}

const x1, x2, z2, x3, z3, t0, t1, t2, t3, nineteenfold = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9

func mul(to, a, b int) {
	f, g, g19 := at(a), at(b), at(nineteenfold)
	for j := 1; j < 10; j++ {
		build.VMOVDQU(times(g[j], constant(19)), g19[j])
	}
	var h element
	for i := range f {
		v := [2]operand.Op{load(f[i])}
		if i%2 == 1 {
			v[1] = plus(v[0], v[0])
		}
		for j := range g {
			h.accumulate((i+j)%10, times(v[i&j&1], [2]element{g, g19}[(i+j)/10][j]))
		}
	}
	h.carryInto(to)
}

func square(to, a int) {
	f, f19 := at(a), at(nineteenfold)
	for j := 5; j < 10; j++ {
		build.VMOVDQU(times(f[j], constant(19)), f19[j])
	}
	var h element
	for i := range f {
		v := []operand.Op{load(f[i])}
		for j := i; j < 10; j++ {
			doublings := i&j&1 + min(j-i, 1)
			for len(v) <= doublings {
				v = append(v, plus(v[len(v)-1], v[len(v)-1]))
			}
			h.accumulate((i+j)%10, times(v[doublings], [2]element{f, f19}[(i+j)/10][j]))
		}
	}
	h.carryInto(to)
}

func sumAndDifference(sum, difference, a, b int) {
	for i := range 10 {
		x, y := load(at(a)[i]), load(at(b)[i])
		build.VMOVDQU(plus(x, y), at(sum)[i])
		build.VMOVDQU(minus(i, x, y), at(difference)[i])
	}
}

func main() {
	build.ConstraintExpr("!purego")
	build.TEXT("stepRadix25", build.NOSPLIT, "func(s *[10][10][4]uint64, swaps *[4]uint64)")
	state = build.Load(build.Param("s"), build.GP64())
	swaps := operand.Mem{Base: build.Load(build.Param("swaps"), build.GP64())}
	sumAndDifference(t0, t1, x2, z2)
	sumAndDifference(t2, t3, x3, z3)
	mul(x3, t3, t0)
	mul(z3, t2, t1)
	swap := load(swaps)
	for i := range 10 {
		for _, n := range []int{t0, t1} {
			v := load(at(n)[i])
			build.VBLENDVPD(swap, at(n + 2)[i], v, v)
			build.VMOVDQU(v, at(n)[i])
		}
	}
	square(x2, t0)
	square(z2, t1)
	sumAndDifference(t1, t0, x3, z3)
	square(t0, t0)
	square(x3, t1)
	var h element
	for i := range h {
		aa := load(at(x2)[i])
		e := minus(i, aa, at(z2)[i])
		build.VMOVDQU(e, at(t2)[i])
		h[i] = plus(times(e, constant(121665)), aa)
	}
	h.carryInto(t3)
	mul(x2, x2, z2)
	mul(z3, x1, t0)
	mul(z2, t2, t3)
	build.VZEROUPPER()
	build.RET()
	build.Generate()
}
