package lab_test

import (
	"slices"
	"testing"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

// testSitesAndLeaders looks only for waits that the faults make unavoidable, so a slow machine cannot fail it.
func testSitesAndLeaders(t *testing.T) {
	if known.Sometimes(t, "1571", "no reply was written while the disks were slow") {
		return
	}
	out := t.TempDir()
	expect(t, 0, "run", "testdata/sites.toml", "--out", out)
	checkRecord(t, out, 4)

	var faults, taken []record.Event
	must.Succeed(t, record.Read(out, func(e *record.Event) {
		switch e.Ev {
		case record.Fault:
			faults = append(faults, *e)
		case record.Taken:
			taken = append(taken, *e)
		}
	}))
	slices.SortFunc(faults, func(a, b record.Event) int { return int(a.T - b.T) })
	leader := faults[0]
	others := faults[1]
	site := faults[3]
	if len(leader.Nodes) != 1 || len(others.Nodes) != 2 || slices.Contains(others.Nodes, leader.Nodes[0]) || len(faults[2].Nodes) != 1 {
		t.Errorf("the faults struck %v", faults)
	}
	if site.Do != scenario.Isolate || len(site.Nodes) != 6 {
		t.Errorf("the site was %v", site.Nodes)
	}
	const ( // in microseconds, as the record has them
		nearest   = 30_000
		syncDelay = 150_000
		second    = 1_000_000
	)
	slowed := 0
	for _, e := range taken {
		least := int64(nearest)
		began := e.T - e.Took
		if began > others.T+second && began < others.T+5*second {
			least = syncDelay
			slowed++
		}
		if e.Tries == 1 && e.Took < least {
			t.Errorf("a reply was saved in %d µs, which is sooner than %d", e.Took, least)
		}
	}
	if slowed == 0 {
		t.Error("no reply was written while the disks were slow")
	}
}
