package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// A layer has died, so the source has a whole stock to replace, in slots that come every ten seconds. The cell
// may also restart after its restore, before the source has an answer.
func TestAQuietSourceSoonLearnsThatARestoreLacksItsSession(t *testing.T) {
	const seeds = 100
	for _, served := range []time.Duration{0, time.Second, time.Minute} {
		untold := 0
		for seed := range uint64(seeds) {
			c := lossy().losing(0)
			c.config.Capacity = 128
			w := newWorld(t, seed, c).open()
			w.run(time.Minute)
			w.Crash(2, w.Rand.Perm(w.Relays), 0, 5*time.Second)
			w.run(5 * time.Second)
			w.restoreIntake(time.Second)
			clear(w.ends[stream.Intake].disk)
			if served > 0 {
				w.Filter = func(bool) bool { return false }
				w.run(time.Second + served)
				w.restartIntake(time.Second)
				w.Filter = nil
			}
			if !w.until(20*time.Second, w.source.Finished) || w.source.Cause() != Unknown {
				untold++
			}
		}
		if untold > 0 {
			t.Errorf("with a restart after %v, %d of %d sources were not told within 20 s", served, untold, seeds)
		}
	}
}
