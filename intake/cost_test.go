package intake_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// BenchmarkQuietSessions reports what a session with a full stock costs its owner while nothing
// happens, and how long a new owner takes to load one.
func BenchmarkQuietSessions(b *testing.B) {
	const count = 1000
	s := testservice.Start(b, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	node := s.Nodes[0]
	idle := runtime.NumGoroutine()
	var wg sync.WaitGroup
	for _, cfg := range sources(s, count) {
		wg.Go(func() {
			session, err := s.Dial(cfg)
			if err != nil {
				b.Error(err)
				return
			}
			defer session.Close()
			for session.Status().Stock < 56 {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	wg.Wait()
	time.Sleep(5 * time.Second) // for the last receipts
	goroutines := runtime.NumGoroutine() - idle
	with := heap()
	node.Forget()
	size := with - heap()

	for b.Loop() {
		node.Forget()
		if err := node.LoadAll(); err != nil || node.Residents() != count {
			b.Fatal(node.Residents(), err)
		}
	}
	b.ReportMetric(float64(size)/count, "B/session")
	b.ReportMetric(float64(goroutines)/count, "goroutines/session")
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/count, "µs/load")
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
