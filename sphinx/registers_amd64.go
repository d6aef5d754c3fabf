//go:build !purego

package sphinx

import "golang.org/x/sys/cpu"

// tidyRegisters clears the upper halves of the vector registers, which the Adiantum library's hash
// leaves in use. Until they are cleared, Intel's processors run SHA-256 tens of times slower.
func tidyRegisters() {
	if cpu.X86.HasAVX2 {
		zeroUpper()
	}
}

func zeroUpper()
