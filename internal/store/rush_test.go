package store

import (
	"testing"
	"time"
)

func TestOnlyAQueueIsARush(t *testing.T) {
	const ms = time.Millisecond
	type stretch struct {
		what         string
		groups       int
		took, waited time.Duration
		queueing     bool
	}
	for name, stretches := range map[string][]stretch{
		"near": {
			{"idle", 100, 5 * ms, 0, false},
			{"busy", 100, 15 * ms, 45 * ms, false},
			{"one slow sync", 1, 200 * ms, 230 * ms, false},
			{"busy again", 10, 15 * ms, 45 * ms, false},
			{"behind", 2, 150 * ms, 300 * ms, true},
			{"behind for a minute", 400, 150 * ms, 300 * ms, true},
			{"just caught up", 20, 15 * ms, 45 * ms, true},
			{"calm", 150, 15 * ms, 45 * ms, false},
		},
		"far apart": {
			{"busy", 100, 80 * ms, 160 * ms, false},
			{"behind", 4, 300 * ms, 600 * ms, true},
		},
	} {
		var g queueGauge
		now := time.Now()
		for _, s := range stretches {
			for range s.groups {
				now = now.Add(s.took)
				g.note(now, s.took, s.waited)
			}
			if g.queueing(now) != s.queueing {
				t.Errorf("%s, %s: %+v", name, s.what, g)
			}
		}
	}
}

func TestANodeThatIsBehindRushesAllAndKeepsItsShards(t *testing.T) {
	tab := &table{
		fences:     map[string]int64{"a": 1, "b": 1},
		conditions: map[string]condition{"a": condition(Well), "b": condition(Well) | queueing},
	}
	if !tab.anyQueueing() || tab.conditions["b"].grade() != Well || !tab.mayOwn("b") {
		t.Errorf("the conditions %v are misread", tab.conditions)
	}
}
