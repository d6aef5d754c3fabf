package garbage

import (
	"context"
	"runtime/metrics"
	"testing"

	"example.org/wick/internal/testnet"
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
