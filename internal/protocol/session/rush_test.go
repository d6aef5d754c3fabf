package session

import (
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/sim"
)

// BenchmarkOpenings prints how newcomers fare in the shapes, and in a crowd that is too much for the service.
func BenchmarkOpenings(b *testing.B) {
	for _, name := range []string{"lossy-relays", "loss-step", "site-and-authority"} {
		var all fare
		for seed := range *seeds {
			all.add(shapes()[name].arrive(b, *oneSeed+seed, false))
		}
		fmt.Printf("%s %.1f, %.1f, %.1f | ", name, quantile(all.opens, 0.9), quantile(all.opens, 0.99), quantile(all.opens, 0.999))
	}
	for _, depth := range []time.Duration{20 * time.Second, time.Second / 2} {
		const newcomers = 150
		c := &crowd{bottleneck: &sim.Link{Rate: newcomers / 4, Depth: depth}}
		for seed := range uint64(newcomers) {
			w := newWorld(b, seed, gentle())
			w.Bottleneck = c.bottleneck
			w.keepLookoutBusy()
			c.worlds = append(c.worlds, w)
		}
		var opens []float64
		open := map[*world]bool{}
		second := 0
		for ; len(opens) < newcomers && second < 600; second++ {
			c.run(1)
			for _, w := range c.worlds {
				if w.source.Established() && !open[w] {
					open[w] = true
					opens = append(opens, float64(second))
				}
			}
		}
		slots := 0
		for _, w := range c.worlds {
			slots += w.tally.slots
		}
		fmt.Printf("crowd with a queue of %v: %d in, p50 %.0f, last %.0f, %d packets each | ", depth, len(opens), quantile(append(opens, 0), 0.5), quantile(append(opens, 0), 1), slots/newcomers)
	}
	fmt.Println()
}
