package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func BenchmarkPoorNodes(b *testing.B) {
	each := func(name string, lasts time.Duration, strike func(w *world) (faulty []*simNode)) {
		var outs []float64
		wrong, departures, faults := 0, 0, 0
		for seed := range *seeds {
			w := newWorld(b, seed, 9, 6)
			w.run(40 * time.Second)
			faulty := strike(w)
			faults += len(faulty)
			began := w.now
			for gone := map[*simNode]bool{}; w.now.Sub(began) < lasts; w.run(time.Second) {
				for _, n := range faulty {
					if w.departures[n] > 0 && !gone[n] {
						gone[n] = true
						outs = append(outs, w.now.Sub(began).Seconds())
					}
				}
			}
			for n, count := range w.departures {
				if slices.Contains(faulty, n) {
					departures += count
				} else {
					wrong += count
				}
			}
		}
		slices.Sort(outs)
		left := len(outs)
		outs = append(outs, 0)
		fmt.Printf("%s: %d of %d left, %d times, median %.0f s, last %.0f s; %d others left\n", name, left, faults, departures, outs[left/2], outs[max(left-1, 0)], wrong)
	}
	thirds := func(loss float64) func(w *world) []*simNode {
		return func(w *world) []*simNode {
			faulty := slices.Concat(w.tiers[0][:3], w.tiers[1][:3], w.tiers[2][:3])
			for _, n := range faulty {
				n.loss = loss
			}
			return faulty
		}
	}
	each("a third drop 70%", 100*time.Second, thirds(0.7))
	each("a third drop 30%", 100*time.Second, thirds(0.3))
	each("all drop 30%", 100*time.Second, func(w *world) []*simNode {
		for _, n := range w.nodes {
			n.loss = 0.3
		}
		return nil
	})
	for _, hostile := range []int{2, 3} {
		each(fmt.Sprint(hostile, " of 9 in the outer layers frame four between"), 100*time.Second, func(w *world) []*simNode {
			framed := w.tiers[1][:4]
			w.drops = func(p *probe) bool {
				at := func(tier int) *simNode { return w.nodes[p.path[tier].Ref.Node] }
				return slices.Contains(framed, at(1)) && (slices.Contains(w.tiers[0][:hostile], at(0)) || slices.Contains(w.tiers[2][:hostile], at(2)))
			}
			return framed
		})
	}
}
