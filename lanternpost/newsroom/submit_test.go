//go:build unix

package newsroom_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkSubmit has sixty editors write notes, each as soon as the last is saved, through all of three
// nodes. Notes take a reply's way up to the commit, and leave the mix network out of the measure.
func BenchmarkSubmit(b *testing.B) {
	const editors = 60
	r := rig.Start(b, 3, 0, newsroom.Config{})
	var sources []*rig.Source
	for range 12 {
		source := r.Begin()
		source.Close()
		sources = append(sources, source)
	}
	note := []newsroom.Message{{Author: "ana", Text: bytes.Repeat([]byte("word "), 60), Note: true}}
	waits := make([]time.Duration, b.N)
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime()
	var wg sync.WaitGroup
	for editor := range editors {
		wg.Go(func() {
			for i := editor; i < b.N; i += editors {
				sent := time.Now()
				line := intake.Entry{Key: rand.Text(), Value: make([]byte, 150)}
				if _, err := r.Rooms[editor/len(sources)%3].Submit(b.Context(), sources[editor%len(sources)].ID, note, line); err != nil {
					b.Error(err)
				}
				waits[i] = time.Since(sent)
			}
		})
	}
	wg.Wait()
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
