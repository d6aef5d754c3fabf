package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

type (
	// A value is a vector in a register or in memory. One in memory is read when
	// it is used, so it must be used before its place is written again.
	value = operand.Op

	tight [limbs]value // limbs below 2^51 + 2^17: can be multiplied
	loose [limbs]value // limbs below 2^63: must be carried first
)

// An instructionSet is what differs between one kind of vector and another.
type instructionSet interface {
	register() reg.VecVirtual
	move(from, to value)
	and(a, b, to value)

	// addTimes19 adds 19 times small, which is below 2^32, to a register.
	addTimes19(small, to value)

	// product and square return limbs below 2^61 - 2^15. Only a may be in registers.
	product(a tight, b []value) loose
	square(a tight) loose

	// where tests a bit in each lane's word.
	where(words, bit value) chooser

	// lookup stores, from the element at onwards, the entry of each lane's row
	// that the low three bits of its digit name. It reads every row whole.
	lookup(at int, rows reg.Register, digits value)

	// permuter returns what gives each lane the word of a vector that the low bits of its digit name.
	permuter(digits value) func(words value) value
	// blender returns what chooses between two registers in each lane, by one bit of its digit.
	blender(digits value, bit int) func(ifSet, ifClear value) value
}

// A chooser returns one of two elements in each lane, having read both.
type chooser func(ifSet, ifClear int) tight

var (
	isa   instructionSet
	state reg.Register // points to the current function's elements
)

var constants = make(map[uint64]operand.Mem)

// constant returns memory that has c in every lane.
func constant(c uint64) value {
	if _, ok := constants[c]; !ok {
		constants[c] = build.GLOBL(fmt.Sprintf("x%x", c), build.RODATA|build.NOPTR)
		for at := 0; at < int(isa.register().Size()); at += 8 {
			build.DATA(at, operand.U64(c))
		}
	}
	return constants[c]
}

// address is the same for every set: one with fewer than eight lanes uses the first.
func address(base reg.Register, element, limb int) operand.Mem {
	return operand.Mem{Base: base, Disp: 64 * (limbs*element + limb)}
}

func stored[E tight | loose](element int) (e E) {
	for i := range limbs {
		e[i] = address(state, element, i)
	}
	return e
}

func store[E tight | loose](element int, e E) {
	for i := range limbs {
		isa.move(e[i], address(state, element, i))
	}
}

func inRegister(v value) value {
	if !operand.IsMem(v) {
		return v
	}
	r := isa.register()
	isa.move(v, r)
	return r
}

func plus(a, b value) value {
	c := isa.register()
	build.VPADDQ(b, inRegister(a), c)
	return c
}

// add and sub take products, whose limbs are below 2^61 - 2^15. All but what is
// subtracted may also be a sum or difference of two: the result is below 2^63.
func add(a, b loose) (c loose) {
	for i := range limbs {
		c[i] = plus(a[i], b[i])
	}
	return c
}

func sub(a, b loose) (c loose) {
	for i := range limbs {
		c[i] = plus(a[i], constant(limbOfP(i)<<10)) // more than b[i]
		build.VPSUBQ(b[i], c[i], c[i])
	}
	return c
}

// limbOfP returns a limb of the prime, 2^255 - 19.
func limbOfP(i int) uint64 {
	if i == 0 {
		return limbMask - 18
	}
	return limbMask
}

// carry moves each limb's excess, at most 12 bits, one limb up; 2^255 is 19.
func (a loose) carry() (c tight) {
	var below value
	for i := range limbs {
		limb := inRegister(a[i])
		excess := isa.register()
		c[i] = isa.register()
		build.VPSRLQ(operand.U8(limbBits), limb, excess)
		isa.and(constant(limbMask), limb, c[i])
		if i > 0 {
			build.VPADDQ(below, c[i], c[i])
		}
		below = excess
	}
	isa.addTimes19(below, c[0])
	return c
}

func mul(a, b tight) loose { return isa.product(a, b[:]) }
func square(a tight) loose { return isa.square(a) }
