package stream

import (
	"fmt"
	"testing"
)

// BenchmarkCodedSymbol makes one of those that follow a piece's own parts: for a few replies that have queued, and for a document.
func BenchmarkCodedSymbol(b *testing.B) {
	const size = 3500
	for _, need := range []int{3, MaxNeed} {
		b.Run(fmt.Sprint(need), func(b *testing.B) {
			piece := noise(need*size - 1)
			packet := make([]byte, 0, size)
			b.ReportAllocs()
			for b.Loop() {
				appendSymbol(packet, piece, need, need+1)
			}
		})
	}
}
