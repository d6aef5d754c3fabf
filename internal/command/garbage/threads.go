package garbage

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// Every packet and call readies a goroutine. With a processor to spare, Go wakes a thread for it, which costs
// more than the packet does. So a node keeps to as few threads as its load allows.
const (
	// leastThreads lets an intake node's signs of life go out while something long computes.
	leastThreads = 2
	// Threads are doubled as soon as they are crowded, and given up once they have been less than roomy for calmLooks.
	crowded   = 0.8
	roomy     = 0.5
	lookEvery = 100 * time.Millisecond
	calmLooks = 20
	// quietLookEvery is seldom, and yet within the second for which a relay may be behind.
	quietLookEvery = 500 * time.Millisecond
	// Threads that share their cores with other programs, or wait for pages from the disk, use little CPU however
	// crowded they are. So they also count as crowded once so many looks running have found a queue for them.
	queuedLooks = 3
)

// A crew is the threads that run Go's code.
type crew struct {
	threads, least, most int
	looks                int     // since their number last changed
	peak                 float64 // cores in use, over those looks
	queued               int     // the latest looks that found a queue
}

// look takes the cores that have been in use since the last look, and the goroutines that wait for a thread now.
// It sets the number of threads.
func (c *crew) look(cores float64, waiting int) {
	c.queued++
	if waiting < c.threads {
		c.queued = 0
	}
	c.looks++
	c.peak = max(c.peak, cores)
	switch {
	case cores > crowded*float64(c.threads) || c.queued == queuedLooks:
		c.threads = min(2*c.threads, c.most)
		c.queued = 0
	case c.looks == calmLooks:
		needed := int(math.Ceil(c.peak / roomy))
		c.threads = min(c.threads, max(needed, c.least))
	default:
		return
	}
	c.looks = 0
	c.peak = 0
}

// spareThreads sets GOMAXPROCS until ctx ends, unless the operator does.
func spareThreads(ctx context.Context, least int, every time.Duration) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	c := crew{threads: runtime.GOMAXPROCS(0), least: least, most: runtime.GOMAXPROCS(0)}
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for ctx.Err() == nil {
		began := time.Now()
		used := cpuTime()
		time.Sleep(every)
		metrics.Read(waiting)
		c.look(float64(cpuTime()-used)/float64(time.Since(began)), int(waiting[0].Value.Uint64()))
		runtime.GOMAXPROCS(c.threads)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
