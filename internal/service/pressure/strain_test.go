package pressure

import (
	"slices"
	"testing"
	"time"
)

const (
	calmWait = 30 * time.Millisecond
	slowWait = 500 * time.Millisecond
)

func busyNode() *Machine {
	m := newWorld(Config{Seats: 60_000, Memory: 512 << 20}).m
	m.house.seated = 40_000
	return m
}

func calmNode() *Machine {
	m := busyNode()
	endure(m, calmWait, false, time.Minute)
	return m
}

// endure repeats a timing for so long, and reports whether the node was overloaded at any time.
func endure(m *Machine, wait time.Duration, settling bool, length time.Duration) (overloaded bool) {
	for ; length > 0; length -= max(wait, TimingEvery) {
		m.Time(wait, settling)
		overloaded = overloaded || m.strain.overloaded
	}
	return overloaded
}

func TestLastingStrainOverloadsAndCalmEndsIt(t *testing.T) {
	m := calmNode()
	endure(m, slowWait, false, 10*time.Second)
	heard := 0
	for m.Hears(nil) && heard <= strainedHellos {
		heard++
	}
	if heard != strainedHellos {
		t.Error("hellos are not held to their rate")
	}
	if pool := m.uploads.pool(m.wholePool()); pool != leastPool {
		t.Errorf("documents still have %d bytes", pool)
	}
	if !endure(m, slowWait, false, overloadedAt) {
		t.Fatal("it is not overloaded")
	}
	endure(m, slowWait, false, 5*time.Minute)
	endure(m, calmWait, false, 5*time.Second)
	if !m.strain.overloaded {
		t.Error("a short lull ends it")
	}
	endure(m, calmWait, false, 15*time.Second)
	if m.strain.overloaded || !m.Hears(nil) || m.uploads.pool(m.wholePool()) != m.wholePool() {
		t.Error("the node has not recovered")
	}
}

func TestWhatIsNotOverload(t *testing.T) {
	uploading := calmNode()
	uploading.grants.drawn = 100 << 20
	empty := calmNode()
	empty.house.seated = 100
	far := busyNode()
	for name, overloaded := range map[string]bool{
		"a surge":                  endure(calmNode(), slowWait, false, 25*time.Second),
		"an outage":                endure(calmNode(), 29*time.Second, false, 3*time.Minute),
		"loading shards":           endure(calmNode(), slowWait, true, time.Hour),
		"documents on their way":   endure(uploading, slowWait, false, time.Hour),
		"a nearly empty house":     endure(empty, slowWait, false, time.Hour),
		"nodes that are far apart": endure(far, slowWait, false, time.Hour),
	} {
		if overloaded {
			t.Errorf("%s is taken for overload", name)
		}
	}
	if far.strain.strained {
		t.Error("nodes that are far apart count as strained")
	}
}

func TestAnOverloadedNodeThatRefusesNewcomersTakesAReturn(t *testing.T) {
	w := newWorld(Config{Seats: 60_000, Memory: 512 << 20})
	w.m.house.seated = 40_000
	endure(w.m, calmWait, false, time.Minute)
	endure(w.m, slowWait, false, 2*overloadedAt)
	paid := Request{Proved: mostWork, Asked: w.now}
	w.m.Settle(w.now, w.m.Deal(w.now, Tally{Seated: 40_000}, slices.Repeat([]Request{paid}, 10*trickle)))
	for want, r := range map[Verdict]Request{Refuse: paid, Demand: {Returning: true}, Wait: {Returning: true, Proved: mostWork}} {
		if got := w.m.Knock(w.now, r); got.Verdict != want {
			t.Errorf("%+v gets %+v", r, got)
		}
	}
}

func TestStrainThatMostNodesAreSparedSetsNoPrice(t *testing.T) {
	m := calmNode()
	m.measured.Spared = true
	if endure(m, slowWait, false, 5*time.Minute) {
		t.Error("one node's trouble is charged to newcomers")
	}
}
