// Package stack spares short-lived goroutines the copying of their stacks.
package stack

// Grow gives the calling goroutine 32 KiB of stack. Go starts one with little, and doubles that by moving
// every frame. So a goroutine that is sure to go deep calls Grow first, while there are few frames to move.
func Grow() { reserve(0) }

// reserve has a large frame, which it touches only if asked.
//
//go:noinline
func reserve(at int) byte {
	if at == 0 {
		return 0
	}
	var frame [20 << 10]byte
	frame[at] = 1
	return frame[at/2]
}
