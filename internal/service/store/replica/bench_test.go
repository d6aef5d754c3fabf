package replica

import (
	"fmt"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/limits"
)

// BenchmarkALargeSpool has a million keys of 300 bytes.
func BenchmarkALargeSpool(b *testing.B) {
	cfg := lone(b)
	n := start(b, cfg)[0]
	for group := range 500 {
		changes := make([]Change, 2000)
		for i := range changes {
			changes[i] = Change{Key: fmt.Sprintf("head/%032x", i*500+group), Value: make([]byte, 300)}
		}
		must.Succeed(b, n.save(b, changes...))
	}
	compact(b, n)
	for name, starting := range map[string]bool{"proof at a start": true, "proof while running": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(n.prove(b.Context(), starting))(b).release()
			}
		})
	}
	churn(b, n, 3*limits.LogEntries) // so that the log is of a usual length
	n.halt()
	b.Run("reading the disk", func(b *testing.B) {
		for b.Loop() {
			must.Get(readDisk(cfg))(b)
		}
	})
	b.Run("a whole start", func(b *testing.B) {
		for b.Loop() {
			start(b, cfg)[0].halt()
		}
	})
}
