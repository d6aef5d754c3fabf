// This program writes ifma_amd64.s: a step of the Montgomery ladder, and the
// addition and doubling of a comb, each for eight independent points in AVX-512
// IFMA. It is a module of its own so that Wick does not depend on avo.
//
// A field element is five limbs in radix 2^51, and a register holds one limb
// of eight elements. IFMA reads only the low 52 bits of a factor, so the code
// has two types: a tight element has limbs below 2^52 and can be multiplied,
// a loose one must be carried first.
//
// No function has a branch, or an address that depends on a scalar.
package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

func main() {
	build.ConstraintExpr("!purego")
	step()
	combAdd()
	combDouble()
	build.Generate()
}

func step() {
	// The elements of a ladder, as in lanes.go.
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

	const a24 = 121665
	begin("step", "func(s *[9][5][8]uint64, swaps *[8]uint64, bit uint64)",
		"step advances eight ladders. It exchanges the two points first in each lane whose word in swaps has bit set.")
	bit, swap := build.ZMM(), build.K()
	build.VPBROADCASTQ(build.Load(build.Param("bit"), build.GP64()), bit)
	build.VPTESTMQ(operand.Mem{Base: build.Load(build.Param("swaps"), build.GP64())}, bit, swap)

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
	end()
}

// The elements of a comb's sum, as in lanes.go: a point, room for an
// addend, and the values named by the formulas in comb.go.
const (
	pointX = iota
	pointY
	pointZ
	pointT
	yPlusX
	yMinusX
	xy2d
	tempA
	tempB
	tempC
	tempE
	tempF
	tempG
	tempH
)

func combAdd() {
	begin("combAdd", "func(s *[14][5][8]uint64, rows *[8]*[3][5][8]uint64, digits *[8]uint8)",
		"combAdd adds to each lane's point the entry of that lane's row that its digit names.")
	digits := build.ZMM()
	build.VPMOVZXBQ(operand.Mem{Base: build.Load(build.Param("digits"), build.GP64())}, digits)
	lookup(digits)
	negative := build.K()
	build.VPTESTMQ(constant(8), digits, negative)

	// To negate the addend is to exchange yPlusX with yMinusX, and F with G.
	x, y := load[loose](pointX), load[loose](pointY)
	store(tempA, sub(y, x).carry())
	store(tempB, add(y, x).carry())
	store(tempC, mul(load[loose](pointT).carry(), load[tight](xy2d)))
	store(tempA, mul(load[tight](tempA), choose(negative, yPlusX, yMinusX)))
	store(tempB, mul(load[tight](tempB), choose(negative, yMinusX, yPlusX)))

	z, c := load[loose](pointZ), load[loose](tempC)
	d := add(z, z)
	store(tempF, sub(d, c).carry())
	store(tempG, add(d, c).carry())
	f, g := choose(negative, tempG, tempF), choose(negative, tempF, tempG)
	store(tempF, f)
	store(tempG, g)
	a, b := load[loose](tempA), load[loose](tempB)
	store(tempE, sub(b, a).carry())
	store(tempH, add(b, a).carry())
	setPoint()
	end()
}

// lookup fills the addend. A vector in a row is one limb of all eight entries,
// so the whole row is read, and the entry is picked within a register.
func lookup(digits vector) {
	rows := build.Load(build.Param("rows"), build.GP64())
	var addend [3]tight
	for lane := range lanes {
		row, bit, only := build.GP64(), build.GP32(), build.K()
		build.MOVQ(operand.Mem{Base: rows, Disp: 8 * lane}, row)
		build.MOVL(operand.U32(1<<lane), bit)
		build.KMOVW(bit, only)
		for i := range len(addend) * limbs {
			limb, entries := &addend[i/limbs][i%limbs], operand.Mem{Base: row, Disp: 64 * i}
			if lane == 0 {
				*limb = build.ZMM()
				build.VPERMQ(entries, digits, *limb)
			} else {
				build.VPERMQ(entries, digits, only, *limb)
			}
		}
	}
	for i, e := range addend {
		store(yPlusX+i, e)
	}
}

func combDouble() {
	begin("combDouble", "func(s *[14][5][8]uint64)", "combDouble doubles each lane's point.")
	store(tempA, square(load[loose](pointX).carry()))
	store(tempB, square(load[loose](pointY).carry()))
	store(tempC, square(load[loose](pointZ).carry()))
	store(tempE, square(add(load[loose](pointX), load[loose](pointY)).carry()))

	h := add(load[loose](tempA), load[loose](tempB))
	store(tempH, h.carry())
	store(tempE, sub(h, load[loose](tempE)).carry())
	g, c := sub(load[loose](tempA), load[loose](tempB)), load[loose](tempC)
	store(tempG, g.carry())
	store(tempF, add(add(c, c), g).carry())
	setPoint()
	end()
}

func setPoint() {
	store(pointX, mul(load[tight](tempE), load[tight](tempF)))
	store(pointY, mul(load[tight](tempG), load[tight](tempH)))
	store(pointZ, mul(load[tight](tempF), load[tight](tempG)))
	store(pointT, mul(load[tight](tempE), load[tight](tempH)))
}
