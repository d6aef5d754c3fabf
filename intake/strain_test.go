package intake

import (
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/time/rate"
)

var (
	calmTiming = timing{wait: 30 * time.Millisecond, sessions: 40_000, wholePool: 256 << 20}
	slowTiming = timing{wait: 500 * time.Millisecond, sessions: 40_000, wholePool: 256 << 20}
)

// endure repeats a timing for so long, and reports whether the node was overloaded at any time.
func (s *strain) endure(p timing, d time.Duration) (overloaded bool) {
	for ; d > 0; d -= max(p.wait, timingEvery) {
		s.note(p)
		overloaded = overloaded || s.overloaded.Load()
	}
	return overloaded
}

func calmStrain() *strain {
	s := &strain{hellos: rate.NewLimiter(0, 1)}
	s.endure(calmTiming, time.Minute)
	return s
}

func TestLastingStrainClosesTheLineAndCalmOpensIt(t *testing.T) {
	s := calmStrain()
	s.endure(slowTiming, 10*time.Second)
	first := s.takesHello()
	second := s.takesHello()
	if !first || second {
		t.Error("hellos are not held to their rate")
	}
	if pool := s.pool(slowTiming.wholePool); pool != leastPool {
		t.Errorf("documents still have %d bytes", pool)
	}
	if !s.endure(slowTiming, overloadedAt) {
		t.Fatal("the line stays open")
	}
	s.endure(slowTiming, 5*time.Minute)
	s.endure(calmTiming, 5*time.Second)
	if !s.overloaded.Load() {
		t.Error("a short lull opens the line")
	}
	s.endure(calmTiming, 15*time.Second)
	if s.overloaded.Load() || !s.takesHello() || s.pool(calmTiming.wholePool) != calmTiming.wholePool {
		t.Error("the node has not recovered")
	}
}

func TestWhatIsNotOverload(t *testing.T) {
	with := func(change func(*timing)) timing {
		p := slowTiming
		change(&p)
		return p
	}
	for name, c := range map[string]struct {
		timing
		lasts time.Duration
	}{
		"a surge":                {slowTiming, 25 * time.Second},
		"an outage":              {with(func(p *timing) { p.wait = 29 * time.Second }), 3 * time.Minute},
		"loading shards":         {with(func(p *timing) { p.settling = true }), time.Hour},
		"documents on their way": {with(func(p *timing) { p.granted = 100 << 20 }), time.Hour},
		"a nearly empty house":   {with(func(p *timing) { p.sessions = 100 }), time.Hour},
	} {
		if calmStrain().endure(c.timing, c.lasts) {
			t.Errorf("%s closed the line", name)
		}
	}
	if far := new(strain); far.endure(slowTiming, time.Hour) || far.strained.Load() {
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
