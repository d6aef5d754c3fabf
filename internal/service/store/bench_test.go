//go:build unix

package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
)

// BenchmarkCommits offers three nodes, in one process, a busy newsroom's load:
// each second, 3,000 small updates of two keys and 1,000 of 4 KB that also
// delete an earlier one. Run it with -benchtime 160000x, to span compactions.
func BenchmarkCommits(b *testing.B) {
	const (
		perSecond = 4000
		sessions  = 40000
	)
	var shards []*Shard
	nodes := start(b, create(b, 3)...)
	eventually(b, "an even spread", func() bool {
		shards = nil
		for _, n := range nodes {
			if owned := n.shards(); len(owned) == Shards/3 {
				shards = append(shards, owned...)
			}
		}
		return len(shards) == Shards
	})
	var wg sync.WaitGroup
	for i := range sessions {
		wg.Add(1)
		shards[i%Shards].Commit([]Change{{Key: fmt.Sprint(i, "/reserve"), Value: make([]byte, 3500)}}, func(error) { wg.Done() })
		if i%500 == 0 {
			wg.Wait()
		}
	}
	wg.Wait()

	small := make([]byte, 150)
	large := make([]byte, 4000)
	waits := make([]time.Duration, b.N)
	b.ResetTimer()
	began := time.Now()
	cpu := cpuTime()
	for i := range b.N {
		due := began.Add(time.Duration(i) * time.Second / perSecond)
		if i%(perSecond/200) == 0 {
			time.Sleep(time.Until(due))
		}
		session := rand.N(sessions)
		changes := []Change{{Key: fmt.Sprint(session, "/state"), Value: small}, {Key: fmt.Sprint(session, "/stream"), Value: small}}
		if i%4 == 0 {
			changes[1] = Change{Key: fmt.Sprint("upload/", i), Value: large}
			changes = append(changes, Change{Key: fmt.Sprint("upload/", i-4*perSecond), Delete: true})
		}
		wg.Add(1)
		sent := time.Now()
		shards[session%Shards].Commit(changes, func(err error) {
			waits[i] = time.Since(sent)
			if err != nil {
				b.Error(err)
			}
			wg.Done()
		})
	}
	wg.Wait()
	b.ReportMetric((cpuTime()-cpu).Seconds()/time.Since(began).Seconds(), "cores")
	slices.Sort(waits)
	for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p999-ms": 999} {
		b.ReportMetric(waits[b.N*permille/1000].Seconds()*1000, unit)
	}
	used, _ := nodes[0].Usage()
	b.ReportMetric(float64(used>>20), "spool-MiB")
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkTakeover times, from a node's fault, the first commit on every shard.
func BenchmarkTakeover(b *testing.B) {
	for victim, role := range []string{"leader", "follower"} {
		for _, fault := range []string{"killed", "paused"} {
			b.Run(role+"-"+fault, func(b *testing.B) {
				r := startRig(b, 3)
				var worst time.Duration
				for b.Loop() {
					b.StopTimer()
					r.leaderFirst()
					p := r.nodes[victim]
					stop := p.kill
					back := p.start
					if fault == "paused" {
						stop = p.pause
						back = p.resume
					}
					b.StartTimer()
					began := time.Now()
					stop()
					r.served(slices.Delete(slices.Clone(r.nodes), victim, victim+1)...)
					worst = max(worst, time.Since(began))
					b.StopTimer()
					time.Sleep(deadAfter) // or a pause would pass for lateness, and make the others more patient
					back()
					eventually(b, "its return", func() bool {
						a := r.report(r.nodes[0]).Shards
						b := r.report(r.nodes[1]).Shards
						c := r.report(r.nodes[2]).Shards
						return a+b+c == Shards && min(a, b, c) > 2
					})
					r.served(r.nodes...)
					b.StartTimer()
				}
				b.ReportMetric(worst.Seconds(), "worst-s")
			})
		}
	}
}

// A commit of a thousand keys, in a process whose every processor has a queue of goroutines that read and compute.
func BenchmarkCommitAmongReaders(b *testing.B) {
	sh := start(b, lone(b))[0].anyShard(b)
	changes := make([]Change, 1000)
	for i := range changes {
		changes[i] = Change{Key: fmt.Sprint(i), Value: make([]byte, 100)}
	}
	ctx, cancel := context.WithCancel(b.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 200 {
		readers.Go(func() {
			for ctx.Err() == nil {
				sh.Get("1")
				for began := time.Now(); time.Since(began) < 50*time.Microsecond; {
				}
				runtime.Gosched()
			}
		})
	}
	for b.Loop() {
		must.Succeed(b, save(sh, changes...))
	}
}

// BenchmarkSlowDisks times commits from all of three nodes, fifty a second, in syncs of their slow disks. Run it by itself, with -benchtime 500x.
func BenchmarkSlowDisks(b *testing.B) {
	const delay = 300 * time.Millisecond
	nodes := start(b, create(b, 3)...)
	eventually(b, "an even spread", func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return len(n.shards()) != Shards/3 })
	})
	must.Succeed(b, slowed.Set(delay))
	defer slowed.Set(0)
	syncs := make([]float64, b.N)
	var wg sync.WaitGroup
	for i := range b.N {
		time.Sleep(time.Second / 50)
		wg.Go(func() {
			began := time.Now()
			if err := save(nodes[i%3].anyShard(b), Change{Key: fmt.Sprint(i), Value: make([]byte, 500)}); err != nil {
				b.Error(err)
			}
			syncs[i] = float64(time.Since(began)) / float64(delay)
		})
	}
	wg.Wait()
	slices.Sort(syncs)
	b.ReportMetric(syncs[b.N/2], "p50-syncs")
	b.ReportMetric(syncs[b.N*99/100], "p99-syncs")
}

var slowed slowdisk.Disk
