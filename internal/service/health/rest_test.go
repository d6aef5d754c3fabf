package health

import (
	"testing"
	"time"
)

func TestASickNodeWithdrawsThoughTheOthersRestFromTheSameTrouble(t *testing.T) {
	eachWorld(t, func(w *world, sick, _ *node) {
		for range 2 { // the second time doubles their rest
			w.pass(leastRest + 2*time.Second)
			for _, n := range w.others(sick) {
				given(DiskShort)(w, n)
			}
			w.pass(6 * time.Second)
			w.mend()
		}
		w.pass(5 * time.Second)
		w.expectWell()

		given(DiskShort)(w, sick)
		w.pass(6 * time.Second)
		relieved := false
		for _, n := range w.others(sick) {
			relieved = relieved || !n.withdrawn
		}
		w.expect(sick.withdrawn && relieved, "the sick node has given its shards to one that is well")
	})
}
