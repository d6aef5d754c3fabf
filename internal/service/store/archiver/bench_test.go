//go:build unix

package archiver_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// A full line's spool has 2 GiB, and its 40,000 sessions save 2.1 MB a second. Run these with -benchtime 1x, and 30 GB of memory.
const (
	fullKeys     = 400_000
	fullValue    = 5000
	busyKeys     = 40_000
	fullCommits  = 420 // a second
	fullSegments = int(archivelog.SnapshotEvery / archivelog.BeatEvery)
)

func cpuTime() time.Duration {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// offer commits values of fullValue, with a gap between each hundred, and returns how long each waited, in order of length.
func (c *cell) offer(count int, gap time.Duration, key func(int) int) []time.Duration {
	waits := make([]time.Duration, count)
	value := make([]byte, fullValue)
	var saving sync.WaitGroup
	began := time.Now()
	for i := range count {
		if gap == 0 && i%1000 == 0 {
			saving.Wait()
		}
		due := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		saving.Add(1)
		done := func(err error) {
			waits[i] = time.Since(due)
			saving.Done()
		}
		eventually(c.t, "a shard", func() bool {
			return slices.ContainsFunc(c.nodes, func(n *node) bool {
				sh := n.shards[i%writers].Load()
				return sh != nil && sh.Commit([]store.Change{{Key: fmt.Sprint("full/", key(i)), Value: value}}, done) == nil
			})
		})
	}
	saving.Wait()
	slices.Sort(waits)
	return waits
}

func busyKey(int) int { return rand.N(busyKeys) * (fullKeys / busyKeys) }

func fullCell(b *testing.B, size int) *cell {
	c := emptyCell(b, size, nil)
	for _, n := range c.nodes {
		n.cfg.Cap = 4 << 30
		must.Succeed(b, replica.Create(n.cfg))
	}
	c.start()
	c.offer(fullKeys, 0, func(i int) int { return i })
	return c
}

func (c *cell) restartWith(archives ...*storetest.Archive) {
	c.stop()
	c.archives = archives
	for _, n := range c.nodes {
		n.cfg.Archives = nil
		for _, a := range archives {
			n.cfg.Archives = append(n.cfg.Archives, a)
		}
	}
	c.start()
	c.awaitArchived()
	time.Sleep(40 * time.Second) // for the shards to spread, and the snapshot to be read back
}

// BenchmarkAFullCellsCommits times the commits of three nodes in one process: with no log, with two archives, and while both take a snapshot.
func BenchmarkAFullCellsCommits(b *testing.B) {
	const seconds = 90
	c := fullCell(b, 3)
	measure := func(name string) {
		before := cpuTime()
		waits := c.offer(seconds*fullCommits, time.Second/fullCommits, busyKey)
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, name+"-p99-ms")
		b.ReportMetric((cpuTime()-before).Seconds()/seconds, name+"-cores")
	}
	c.restartWith()
	measure("none")
	c.restartWith(twoArchives()...)
	before := c.archives[0].BytesPut.Load()
	measure("log")
	b.ReportMetric(float64(c.archives[0].BytesPut.Load()-before)/seconds/1e6, "log-MB/s")
	c.skew.Add(int64(archivelog.SnapshotEvery))
	measure("snapshot")
}

// BenchmarkAFullCellsRecovery is of the worst moment: just before the next snapshot.
func BenchmarkAFullCellsRecovery(b *testing.B) {
	c := fullCell(b, 1)
	a := &storetest.Archive{Name: "a", IsLocal: true}
	c.restartWith(a)
	for range fullSegments {
		c.offer(fullCommits, 0, busyKey)
	}
	c.stop()
	size := 0
	for _, body := range a.Objects() {
		size += len(body)
	}
	a.Delay.Store(int64(50 * time.Millisecond))
	next := c.successor(1, a)
	cfg := &next.nodes[0].cfg
	cfg.Cap = 4 << 30
	restore := func(ctx context.Context, stream io.Reader) error { return replica.Restore(ctx, *cfg, stream) }
	began := time.Now()
	must.Get(archiver.Recover(b.Context(), *cfg, archiver.Order{Secret: secret, Mode: archivelog.Restore, Restore: restore}))(b)
	b.ReportMetric(time.Since(began).Seconds(), "recovered-s")
	next.start()
	b.ReportMetric(time.Since(began).Seconds(), "serving-s")
	b.ReportMetric(float64(size)/1e9, "log-GB")
}
