package garbage

import (
	"context"
	"runtime/metrics"
	"testing"

	"example.org/wick/internal/rigs/testnet"
)

func percentNow() uint64 {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestBoundSteersTheCollectorUntilItEnds(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	ctx, cancel := context.WithCancel(t.Context())
	go Bound(ctx, func() int64 { return 1 << 40 }) // the whole heap is log, which earns no allowance
	testnet.Eventually(t, "the collector to be held tight", func() bool { return percentNow() == leastGCPercent })
	cancel()
	testnet.Eventually(t, "Go's default to be back", func() bool { return percentNow() == 100 })
}

func TestAnOpeningNodeMayHaveMoreGarbageUntilItHasOpened(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	opened := Opening(t.Context())
	testnet.Eventually(t, "the collector to be let off", func() bool { return percentNow() > 100 })
	opened()
	if percentNow() != 100 {
		t.Error("it is left at", percentNow())
	}
}

func TestThreadsFollowTheLoadUpAtOnceAndDownSlowly(t *testing.T) {
	c := crew{threads: 32, least: leastThreads, most: 32}
	for _, step := range []struct {
		cores       float64
		looks, want int
	}{{0.6, calmLooks - 1, 32}, {0.6, 1, 2}, {1.9, 1, 4}, {3.9, 1, 8}, {3.9, 3 * calmLooks, 8}, {40, 5, 32}, {1.4, calmLooks, 3}} {
		for range step.looks {
			c.look(step.cores, 0)
		}
		if c.threads != step.want {
			t.Fatalf("%+v: %d threads", step, c.threads)
		}
	}
}

func TestThreadsThatGetLittleOfABusyMachineAreNotGivenUp(t *testing.T) {
	c := crew{threads: 2, least: leastThreads, most: 8}
	for look := range 3 * calmLooks {
		c.look(0.3, 100*(look%2)) // bursts
	}
	if c.threads != 2 {
		t.Errorf("bursts take %d threads", c.threads)
	}
	for range 3 * calmLooks {
		c.look(0.3*float64(c.threads), 100)
	}
	if c.threads != 8 {
		t.Errorf("a lasting queue has %d threads", c.threads)
	}
}

func TestTheLimitMakesRoomForMappedFilesAndNeverChokesALargeHeap(t *testing.T) {
	for _, c := range []struct{ live, log, mapped, want int64 }{
		{300, 24, 90, 1280}, {620, 256, 90, 1280}, {400, 24, 640, 768}, {400, 24, 2000, 656}, {2000, 24, 90, 3376},
	} {
		if got := memoryLimit(c.live<<20, c.log<<20, c.mapped<<20) >> 20; got != c.want {
			t.Errorf("%+v: the limit is %d MiB", c, got)
		}
	}
}
