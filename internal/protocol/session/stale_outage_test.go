package session

import (
	"testing"
	"time"
)

// Two authorities may stop before the outage ends, or one may while another lies. The view then goes on showing it.
// The bound is that of an outage of the relays which no view shows.
func TestLoopsResumeAReplyThoughTheViewStillShowsAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range max(*seeds/10, 60) {
		c := lossy().losing(0)
		c.config.Capacity = []int{16, 64, 192}[seed%3]
		w := newWorld(t, seed, c).open()
		shownAfter := []time.Duration{0, 5 * time.Second}[seed/3%2] // the reply is written during the outage, or as it begins
		w.After(shownAfter, func() {
			w.Outage = true
			w.Publish()
		})
		arrived := w.blackOut(w.Uniform(10*time.Second, oneOf(w.Rand, time.Minute, 10*time.Minute)), 100)
		w.require(w.until(8*unloaded(w.View)+2*slack, arrived), "the reply has not come")
	}
}
