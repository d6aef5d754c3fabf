package replica

import (
	"testing"
	"time"
)

func TestADiskIsAsSlowAsItsQuickestRecentSync(t *testing.T) {
	const ms = time.Millisecond
	var l timedLog
	now := time.Now()
	for _, step := range []struct {
		what       string
		took, want time.Duration
		ends       bool
	}{
		{"a quick one", 2 * ms, 2 * ms, true},
		{"a slow one among quick ones", 400 * ms, 2 * ms, true},
		{"another slow one", 300 * ms, 300 * ms, true},
		{"a quick one again", 5 * ms, 5 * ms, true},
		{"one that hangs", time.Minute, time.Minute, false},
	} {
		l.begin(now)
		now = now.Add(step.took)
		if step.ends {
			l.end(now)
		}
		if got := l.quickest(now); got != step.want {
			t.Errorf("after %s it takes %v", step.what, got)
		}
	}
}
