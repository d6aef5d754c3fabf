package replica

import (
	"crypto/rand"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

// BenchmarkACellRestarts has three nodes of 200,000 keys, which are half written again, as between two compactions.
func BenchmarkACellRestarts(b *testing.B) {
	configs := create(b, 3)
	nodes := start(b, configs...)
	keys := make([]string, 200_000)
	for i := range keys {
		keys[i] = rand.Text()
	}
	changes := make([]Change, 100)
	for group := range 3000 {
		for i := range changes {
			changes[i] = Change{Key: keys[(group*len(changes)+i)%len(keys)], Value: make([]byte, 250)}
		}
		must.Succeed(b, nodes[0].save(b, changes...))
		if group == 2000 {
			compact(b, nodes[0])
		}
	}
	used := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	var cpu time.Duration
	for b.Loop() {
		b.StopTimer()
		halt(nodes...)
		cpu -= used()
		b.StartTimer()
		nodes = start(b, configs...)
		cpu += used()
	}
	b.ReportMetric(cpu.Seconds()/float64(b.N), "core-s/op")
}
