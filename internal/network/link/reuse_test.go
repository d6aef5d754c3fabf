//go:build !race

package link

// The race detector drops a quarter of what is put in a pool, so tests.mk runs this file without it.

import "testing"

func TestADirectoryForAStrangerReusesItsBuffer(t *testing.T) {
	_, far := pair(t)
	directory := make([]byte, 2*smallBuffer)
	allocations := testing.AllocsPerRun(1000, func() {
		far.Queue(1, directory)
		release(far.socket.pending) // as a flush does
		far.socket.pending = nil
	})
	if allocations > 0 {
		t.Errorf("each write made %v allocations", allocations)
	}
}
