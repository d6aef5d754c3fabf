package intake

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// Go lets garbage pile up to the size of the live heap, and most of a node's is blocks that
	// stay for hours. So garbage is held to maxGarbage, or on a very large heap to leastGCPercent.
	// A limit on all memory would instead have the collector thrash after a takeover.
	maxGarbage     uint64 = 384 << 20
	leastGCPercent        = 33
)

// boundGarbage steers the process's collector until ctx ends, unless the operator does.
func boundGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 100
	for ctx.Err() == nil {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		runtimemetrics.Read(live)
		want := int(min(max(100*maxGarbage/max(live[0].Value.Uint64(), 1), leastGCPercent), 100))
		if ctx.Err() != nil {
			want = 100
		}
		if want != percent {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}
