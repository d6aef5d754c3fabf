package main

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A relay that uses busyCores takes every core, and goes back to one thread below quietCores.
	busyCores  = 0.5
	quietCores = 0.2
	// fitEvery is well within the second for which a relay may be behind before it sheds packets.
	fitEvery = 500 * time.Millisecond
)

// fitThreads keeps a quiet relay on one thread, since spare ones would wake and spin at every tick.
// A gateway always keeps all of its own, for its sources' handshakes.
func fitThreads(ctx context.Context) {
	ticker := time.NewTicker(fitEvery)
	defer ticker.Stop()
	before := processorTime()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := processorTime()
		cores := float64(now-before) / float64(fitEvery)
		before = now
		switch {
		case cores > busyCores:
			runtime.SetDefaultGOMAXPROCS()
		case cores < quietCores:
			runtime.GOMAXPROCS(1)
		}
	}
}

func processorTime() time.Duration {
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
