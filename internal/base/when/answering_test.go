package when

import (
	"testing"
	"time"
)

func TestAWatcherThatIsStarvedWaitsLongerButNotForEver(t *testing.T) {
	const patience = 2 * time.Second
	for _, c := range []struct{ late, least, most time.Duration }{
		{0, patience, patience},
		{80 * time.Millisecond, 2 * patience, 3 * patience},
		{time.Second, 10 * patience, 20 * patience},
	} {
		var began time.Time
		w := &watch{patience: patience, answered: began}
		now := began
		for !w.silent(now, c.late) {
			now = now.Add(w.every() + c.late)
		}
		if waited := now.Sub(began); waited < c.least || waited > c.most {
			t.Errorf("with looks that come %v late it waits for %v", c.late, waited)
		}
	}
}
