//go:build !purego

package x25519

import "golang.org/x/sys/cpu"

//go:generate go run -C _gen . -out ../ifma_amd64.s -stubs ../ifma_amd64.go -pkg x25519

// engines returns those that this processor can run, the fastest first.
func engines() (all []*engine) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		all = append(all, &engine{name: "IFMA", lanes: 8, step: step, add: combAdd, double: combDouble})
	}
	return all
}
