//go:build !purego

package x25519

import (
	"testing"

	"golang.org/x/sys/cpu"
)

//go:generate go run -C _gen ./radix25 -out ../radix25_amd64.s -stubs ../radix25_amd64.go -pkg x25519

func TestRadix25(t *testing.T) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		t.Skip("no AVX2")
	}
	narrow, wide := new([10][10][4]uint64), new(ladder)
	for i := range z3 + 1 {
		narrow[i][0][0], wide[i][0][0] = uint64(i+2), uint64(i+2)
	}
	for i := range uint64(100) {
		stepRadix25(narrow, &[4]uint64{i << 63})
		stepAVX2(wide, &[maxLanes]uint64{i}, 1)
	}
	for i := range z3 + 1 {
		var joined elements
		for j := range joined {
			joined[j][0] = narrow[i][2*j][0] + narrow[i][2*j+1][0]<<26
		}
		checkLane(t, "an element", &joined, 0, new(getLane(&wide[i], 0)))
	}
}

func BenchmarkStep(b *testing.B) {
	b.Run("radix25", func(b *testing.B) {
		l, swaps := new([10][10][4]uint64), new([4]uint64)
		for b.Loop() {
			stepRadix25(l, swaps)
		}
	})
	b.Run("floats", func(b *testing.B) {
		l, swaps := new(ladder), new([maxLanes]uint64)
		for b.Loop() {
			stepAVX2(l, swaps, 1)
		}
	})
}
