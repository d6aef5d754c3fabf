package pressure

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
)

func TestPushingBackEndsWithASlowSpell(t *testing.T) {
	if known.Bug(t, "3047", "are refused") {
		return
	}
	r := newRoute(1, 2000)
	r.add(300, 2*time.Second, 0, time.Hour)
	r.run(25 * time.Second)
	delayed := map[*letter]bool{}
	for range 30 * time.Second / routeTick { // a layer adds 2 s each way, and nothing queues
		r.run(routeTick)
		for _, c := range r.conversations {
			for _, l := range c.flight {
				if !delayed[l] && !l.ack.IsZero() {
					delayed[l] = true
					l.ack = l.ack.Add(4 * time.Second)
				}
			}
		}
	}
	r.run(30 * time.Second)
	r.refusals = 0
	r.run(5 * time.Second)
	if r.refusals > 0 {
		t.Errorf("half a minute after the spell, %d writes are refused on an idle route", r.refusals)
	}
}
