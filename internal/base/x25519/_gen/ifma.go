package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifma has eight lanes, and an instruction for each half of a product of two
// 52-bit numbers.
type ifma struct{}

func (ifma) register() reg.VecVirtual { return build.ZMM() }
func (ifma) move(from, to value)      { build.VMOVDQU64(from, to) }
func (ifma) and(a, b, to value)       { build.VPANDQ(a, b, to) }

func (ifma) addTimes19(small, to value) { build.VPMADD52LUQ(constant(19), small, to) }

// ifmaColumns is a product before reduction. IFMA splits a partial product at
// bit 52 and the radix is 2^51, so high halves count twice: they are summed
// first, and doubled. A column is nil while it is zero.
type ifmaColumns [2 * limbs]value

func (c *ifmaColumns) at(k int) value {
	if c[k] == nil {
		c[k] = build.ZMM()
		build.VPXORQ(reg.Z0, reg.Z0, c[k]) // any register would do
	}
	return c[k]
}

func (c *ifmaColumns) double() {
	for _, v := range c {
		if v != nil {
			build.VPADDQ(v, v, v)
		}
	}
}

// reduce folds the top five columns down. A column is at most 14 times 2^52,
// and a limb of the result at most 1 + 19×14 times 2^52, which is below 2^61 - 2^15.
func (c *ifmaColumns) reduce() loose {
	nineteen := inRegister(constant(19))
	for i, v := range c[limbs:] {
		if v != nil {
			build.VPMULLQ(nineteen, v, v)
			build.VPADDQ(v, c[i], c[i])
		}
	}
	return loose(c[:limbs])
}

func inRegisters(vs []value) (rs []value) {
	for _, v := range vs {
		rs = append(rs, inRegister(v))
	}
	return rs
}

func (ifma) product(x tight, y []value) loose {
	a := inRegisters(x[:])
	b := inRegisters(y)
	var c ifmaColumns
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
func (ifma) square(x tight) loose {
	a := inRegisters(x[:])
	var c ifmaColumns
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

func (ifma) where(words, bit value) chooser {
	set := build.K()
	build.VPTESTMQ(words, inRegister(bit), set)
	return func(ifSet, ifClear int) (c tight) {
		a := stored[tight](ifSet)
		b := stored[tight](ifClear)
		for i := range limbs {
			// A masked load might skip the memory, so both are in registers.
			c[i] = inRegister(b[i])
			build.VPBLENDMQ(inRegister(a[i]), c[i], set, c[i])
		}
		return c
	}
}

// A vector in a row is one limb of all eight entries, so a permutation picks
// the entry within a register.
func (ifma) lookup(at int, rows reg.Register, digits value) {
	var addend [3]tight
	for lane := range 8 {
		row := build.GP64()
		bit := build.GP32()
		only := build.K()
		build.MOVQ(operand.Mem{Base: rows, Disp: 8 * lane}, row)
		build.MOVL(operand.U32(1<<lane), bit)
		build.KMOVW(bit, only)
		for e := range addend {
			for i := range limbs {
				if lane == 0 {
					addend[e][i] = build.ZMM()
					build.VPERMQ(address(row, e, i), digits, addend[e][i])
				} else {
					build.VPERMQ(address(row, e, i), digits, only, addend[e][i])
				}
			}
		}
	}
	for e := range addend {
		store(at+e, addend[e])
	}
}

func (ifma) permuter(digits value) func(value) value {
	return func(words value) value {
		v := build.ZMM()
		build.VPERMQ(words, digits, v)
		return v
	}
}

func (ifma) blender(digits value, bit int) func(ifSet, ifClear value) value {
	set := build.K()
	build.VPTESTMQ(constant(uint64(bit)), digits, set)
	return func(ifSet, ifClear value) value {
		build.VPBLENDMQ(ifSet, ifClear, set, ifClear)
		return ifClear
	}
}
