// This program writes the assembly of package x25519: a step of the Montgomery
// ladder, and the addition and doubling of a comb, each for as many independent
// points as a vector has lanes. It is a module of its own so that Wick does not
// depend on avo.
//
// This file has the formulas, field.go what they are written in, and ifma.go and
// avx2.go what each instruction set does its own way. A field element is five
// limbs in radix 2^51, and a vector holds one limb of an element for each lane.
//
// No function has a branch, or an address that depends on a scalar.
package main

import (
	"flag"
	"log"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

var isaName = flag.String("isa", "", "the instruction set: IFMA or AVX2")

func main() {
	flag.Parse()
	isa = map[string]instructionSet{"IFMA": ifma{}, "AVX2": avx2{}}[*isaName]
	if isa == nil {
		log.Fatal("give -isa IFMA or -isa AVX2")
	}
	build.ConstraintExpr("!purego")
	step()
	combAdd()
	combAddWide()
	combDouble()
	build.Generate()
}

// begin starts a function whose first argument, called s, is its elements.
func begin(name, signature, doc string) {
	build.TEXT(name+*isaName, build.NOSPLIT, signature)
	build.Doc(name + *isaName + " " + doc)
	state = build.Load(build.Param("s"), build.GP64())
}

func end() {
	build.VZEROUPPER()
	build.RET()
}

// pointee is the memory that an argument points to.
func pointee(name string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(name), build.GP64())}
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
		"advances each lane's ladder. It exchanges the two points first in each lane whose word in swaps has bit set.")
	bit := isa.register()
	build.VPBROADCASTQ(operand.NewParamAddr("bit", 16), bit)
	swapped := isa.where(pointee("swaps"), bit)

	// The letters are those of RFC 7748, section 5. The sum of the two points
	// is the same in either order, so only the one to be doubled is selected.
	x := stored[loose](x2)
	z := stored[loose](z2)
	store(t0, add(x, z).carry()) // A
	store(t1, sub(x, z).carry()) // B
	x = stored[loose](x3)
	z = stored[loose](z3)
	store(t2, add(x, z).carry()) // C
	store(t3, sub(x, z).carry()) // D

	store(x3, mul(stored[tight](t3), stored[tight](t0))) // DA
	store(z3, mul(stored[tight](t2), stored[tight](t1))) // CB
	store(x2, square(swapped(t2, t0)))                   // AA
	store(z2, square(swapped(t3, t1)))                   // BB

	x = stored[loose](x3)
	z = stored[loose](z3)
	store(t0, sub(x, z).carry()) // DA - CB
	store(t1, add(x, z).carry()) // DA + CB
	x = stored[loose](x2)
	z = stored[loose](z2)
	store(t2, sub(x, z).carry()) // E

	store(t0, square(stored[tight](t0)).carry())
	store(t3, add(stored[loose](x2), isa.product(stored[tight](t2), []value{constant(a24)})).carry())
	store(x3, square(stored[tight](t1)))
	store(z2, stored[loose](z2).carry())
	store(x2, mul(stored[loose](x2).carry(), stored[tight](z2)))
	store(z3, mul(stored[tight](x1), stored[tight](t0)))
	store(z2, mul(stored[tight](t2), stored[tight](t3)))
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
	begin("combAdd", "func(s *[14][5][8]uint64, rows *[8]*[3][5][8]uint64, digits *[8]uint64)",
		"adds to each lane's point the entry of that lane's row that the low byte of its digits names, and shifts that byte out.")
	words := pointee("digits")
	digits := inRegister(words)
	rest := isa.register()
	build.VPSRLQ(operand.U8(8), digits, rest)
	isa.move(rest, words)
	isa.lookup(yPlusX, pointee("rows").Base, digits)
	addAddend(isa.where(digits, constant(8)))
}

func combAddWide() {
	begin("combAddWide", "func(s *[14][5][8]uint64, row *[4][3][5][8]uint64, digits *[8]uint64)",
		"adds to each lane's point the entry of the one row that its digit names.")
	const entries = 32
	digits := inRegister(pointee("digits"))
	row := pointee("row").Base
	lanes := int(isa.register().Size()) / 8
	permute := isa.permuter(digits)
	blends := map[int]func(ifSet, ifClear value) value{}
	for bit := lanes; bit < entries; bit *= 2 {
		blends[bit] = isa.blender(digits, bit)
	}
	for element := range 3 {
		for limb := range limbs {
			// pick reads count entries from first on. A digit's low bits choose within a vector, and the others among vectors.
			var pick func(first, count int) value
			pick = func(first, count int) value {
				if count == lanes {
					return permute(address(row, first/8*3+element, limb).Offset(first % 8 * 8))
				}
				half := count / 2
				return blends[half](pick(first+half, half), pick(first, half))
			}
			isa.move(pick(0, entries), address(state, yPlusX+element, limb))
		}
	}
	addAddend(isa.where(digits, constant(entries)))
}

// addAddend ends a function by adding the addend that it has looked up.
func addAddend(negative chooser) {
	// To negate the addend is to exchange yPlusX with yMinusX, and F with G.
	x := stored[loose](pointX)
	y := stored[loose](pointY)
	store(tempA, sub(y, x).carry())
	store(tempB, add(y, x).carry())
	store(tempC, mul(stored[loose](pointT).carry(), stored[tight](xy2d)))
	store(tempA, mul(negative(yPlusX, yMinusX), stored[tight](tempA)))
	store(tempB, mul(negative(yMinusX, yPlusX), stored[tight](tempB)))

	z := stored[loose](pointZ)
	c := stored[loose](tempC)
	d := add(z, z)
	store(tempF, sub(d, c).carry())
	store(tempG, add(d, c).carry())
	f := negative(tempG, tempF)
	g := negative(tempF, tempG)
	store(tempF, f)
	store(tempG, g)
	a := stored[loose](tempA)
	b := stored[loose](tempB)
	store(tempE, sub(b, a).carry())
	store(tempH, add(b, a).carry())
	setPoint()
	end()
}

func combDouble() {
	begin("combDouble", "func(s *[14][5][8]uint64)", "doubles each lane's point.")
	store(tempA, square(stored[loose](pointX).carry()))
	store(tempB, square(stored[loose](pointY).carry()))
	store(tempC, square(stored[loose](pointZ).carry()))
	store(tempE, square(add(stored[loose](pointX), stored[loose](pointY)).carry()))

	h := add(stored[loose](tempA), stored[loose](tempB))
	store(tempH, h.carry())
	store(tempE, sub(h, stored[loose](tempE)).carry())
	g := sub(stored[loose](tempA), stored[loose](tempB))
	c := stored[loose](tempC)
	store(tempG, g.carry())
	store(tempF, add(add(c, c), g).carry())
	setPoint()
	end()
}

func setPoint() {
	store(pointX, mul(stored[tight](tempE), stored[tight](tempF)))
	store(pointY, mul(stored[tight](tempG), stored[tight](tempH)))
	store(pointZ, mul(stored[tight](tempF), stored[tight](tempG)))
	store(pointT, mul(stored[tight](tempE), stored[tight](tempH)))
}
