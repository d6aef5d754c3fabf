package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/sim"
)

// BenchmarkOpenings prints how newcomers fare in the shapes, and in a crowd that is too much for the service.
func BenchmarkOpenings(b *testing.B) {
	for _, name := range []string{"calm", "lossy-relays", "loss-step", "site-and-authority"} {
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

// BenchmarkTell prints what one seed's session does in each second in which it does anything.
func BenchmarkTell(b *testing.B) {
	name, kind, _ := strings.Cut(*shapeNames, "/")
	shapes()[name].converse(b, *oneSeed, kind == "varied", func(w *world) {
		began := w.Now
		fmt.Printf("relays %d, gateways %d, hold %v, capacity %d, loss %.2f\n", w.Relays, w.Gateways, w.Hold, w.config.Capacity, w.Loss)
		var count [2]int // packets up, and down
		opened := len(w.opened)
		w.onPacket = func([]byte) { count[0]++ }
		w.onFlight = func(b *Batch) { count[1] += len(b.Replies) }
		var tick func()
		view := w.View
		tick = func() {
			w.After(time.Second, tick)
			if w.intake != nil && w.intake.Confirmed() && (count != [2]int{} || view != w.View) {
				usable, worth := w.intake.stock.Usable()
				fmt.Printf("%v up %v down %v opened %d held %d/%d/%.0f believed %d idle %v view %d/%d;", w.Now.Sub(began), count[0], count[1], len(w.opened)-opened, w.intake.Stock(), usable, worth, w.source.Stock(), w.intake.Streams.Idle(), len(w.View.Nodes(0)), len(w.View.Nodes(3)))
			}
			count = [2]int{}
			view = w.View
		}
		tick()
	})
	fmt.Println()
}
