package intake

import (
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/time/rate"
)

var (
	calmProbe = probe{wait: 30 * time.Millisecond, sessions: 40_000, wholePool: 256 << 20}
	slowProbe = probe{wait: 500 * time.Millisecond, sessions: 40_000, wholePool: 256 << 20}
)

// endure repeats a probe for so long, and reports whether the node was overloaded at any time.
func (s *strain) endure(p probe, d time.Duration) (overloaded bool) {
	for ; d > 0; d -= max(p.wait, probeEvery) {
		s.note(p)
		overloaded = overloaded || s.overloaded.Load()
	}
	return overloaded
}

func calmStrain() *strain {
	s := &strain{hellos: rate.NewLimiter(0, 1)}
	s.endure(calmProbe, time.Minute)
	return s
}

func TestLastingStrainClosesTheLineAndCalmOpensIt(t *testing.T) {
	s := calmStrain()
	s.endure(slowProbe, 10*time.Second)
	first := s.takesHello()
	second := s.takesHello()
	if !first || second {
		t.Error("hellos are not held to their rate")
	}
	if pool := s.pool(slowProbe.wholePool); pool != leastPool {
		t.Errorf("documents still have %d bytes", pool)
	}
	if !s.endure(slowProbe, overloadedAt) {
		t.Fatal("the line stays open")
	}
	s.endure(slowProbe, 5*time.Minute)
	s.endure(calmProbe, 5*time.Second)
	if !s.overloaded.Load() {
		t.Error("a short lull opens the line")
	}
	s.endure(calmProbe, 15*time.Second)
	if s.overloaded.Load() || !s.takesHello() || s.pool(calmProbe.wholePool) != calmProbe.wholePool {
		t.Error("the node has not recovered")
	}
}

func TestWhatIsNotOverload(t *testing.T) {
	with := func(change func(*probe)) probe {
		p := slowProbe
		change(&p)
		return p
	}
	for name, c := range map[string]struct {
		probe
		lasts time.Duration
	}{
		"a surge":                {slowProbe, 25 * time.Second},
		"an outage":              {with(func(p *probe) { p.wait = 29 * time.Second }), 3 * time.Minute},
		"loading shards":         {with(func(p *probe) { p.settling = true }), time.Hour},
		"documents on their way": {with(func(p *probe) { p.granted = 100 << 20 }), time.Hour},
		"a nearly empty house":   {with(func(p *probe) { p.sessions = 100 }), time.Hour},
	} {
		if calmStrain().endure(c.probe, c.lasts) {
			t.Errorf("%s closed the line", name)
		}
	}
	if far := new(strain); far.endure(slowProbe, time.Hour) || far.strained.Load() {
		t.Error("nodes that are far apart count as strained")
	}
}

func TestTheLimitFollowsTheMachine(t *testing.T) {
	const gib = 1 << 30
	root := fstest.MapFS{
		"proc/meminfo":                          {Data: []byte("MemTotal:       16777216 kB\nMemFree: 1 kB\n")},
		"proc/self/cgroup":                      {Data: []byte("0::/system.slice/wick.service\n")},
		"sys/fs/cgroup/system.slice/memory.max": {Data: []byte("max\n")},
	}
	if memory := usableMemory(root); memory != 16*gib {
		t.Errorf("with no limit: %d", memory)
	}
	root["sys/fs/cgroup/system.slice/memory.max"].Data = []byte("1073741824\n")
	if memory := usableMemory(root); memory != gib {
		t.Errorf("with a limit on the parent group: %d", memory)
	}
	for _, c := range []struct {
		cores  int
		memory int64
		want   int
	}{
		{1, 16 * gib, 15_000},
		{4, 16 * gib, 60_000},
		{64, gib, gib / bytesPerSession},
		{64, usableMemory(fstest.MapFS{}), defaultAdmit},
	} {
		if got := carried(c.cores, c.memory); got != c.want {
			t.Errorf("%d cores and %d bytes carry %d", c.cores, c.memory, got)
		}
	}
}
