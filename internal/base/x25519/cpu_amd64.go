//go:build !purego

package x25519

import "golang.org/x/sys/cpu"

//go:generate go run -C _gen . -isa IFMA -out ../ifma_amd64.s -stubs ../ifma_amd64.go -pkg x25519
//go:generate go run -C _gen . -isa AVX2 -out ../avx2_amd64.s -stubs ../avx2_amd64.go -pkg x25519

// engines returns those that this processor can run, the fastest first.
func engines() (all []*engine) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		all = append(all, &engine{name: "IFMA", lanes: 8, fewest: 1, step: stepIFMA, add: combAddIFMA, addWide: combAddWideIFMA, double: combDoubleIFMA})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		all = append(all, &engine{name: "AVX2", lanes: 4, fewest: 2, step: stepAVX2, add: combAddAVX2, addWide: combAddWideAVX2, double: combDoubleAVX2})
	}
	return all
}
