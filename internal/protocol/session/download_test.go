package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// A transfer is a world whose gateways limit replies as real ones do, and what was seen of its streams.
type transfer struct {
	*world
	reached, passed int // replies, at the gateways
	last            map[stream.ID]time.Time
	first, silence  time.Duration // until the first byte, and the longest after it
}

func newTransfer(tb testing.TB, seed uint64, pacing string, loss float64) *transfer {
	c := lossy().losing(loss)
	c.gentle = pacing != "fast"
	c.constant = pacing == "constant"
	x := &transfer{world: newWorld(tb, seed, c).open(), last: map[stream.ID]time.Time{}}
	var limiters [2]*rate.Limiter
	var pulls [2]sim.Link
	for i := range 2 {
		limiters[i] = rate.NewLimiter(8, 16)
		pulls[i] = sim.Link{Rate: 4, Depth: 8 * time.Second}
	}
	x.AtGateway = func(block int, deliver func()) {
		x.reached++
		i := x.OwnIndex(x.Mint.Specs[block].Path[sim.GatewayTier].Ref)
		var wait time.Duration
		passes := pacing == "fast" || limiters[i].AllowN(x.Now, 1)
		if c.constant {
			wait, passes = pulls[i].Pass(x.Now)
		}
		if passes {
			x.passed++
			x.After(wait, deliver)
		}
	}
	return x
}

// move sends size bytes on each of so many streams, and returns a function that reports whether all have come.
func (x *transfer) move(from stream.Side, bulk bool, streams, size int) (done func() bool) {
	var ids []stream.ID
	for range streams {
		ids = append(ids, x.chat(bulk))
	}
	began := x.Now
	x.onDelivered = func(to stream.Side, id stream.ID, _ uint64) {
		if to == from || !slices.Contains(ids, id) {
			return
		}
		if last, ok := x.last[id]; ok {
			x.silence = max(x.silence, x.Now.Sub(last))
		} else {
			x.first = max(x.first, x.Now.Sub(began))
		}
		x.last[id] = x.Now
	}
	for _, id := range ids {
		x.feed(from, id, size)
	}
	return func() bool {
		return !slices.ContainsFunc(ids, func(id stream.ID) bool { return x.ends[1-from].ledger(id).saved.read < uint64(size) })
	}
}

// feed writes so many bytes, as the window allows.
func (w *world) feed(from stream.Side, id stream.ID, left int) {
	s := w.mux(from).Stream(id)
	n := min(left, s.Status().Room)
	if n > 0 {
		w.write(from, s, n)
	}
	if n < left {
		w.After(100*time.Millisecond, func() { w.feed(from, id, left-n) })
	}
}

// request asks for 1 KB on a new stream, and returns how long the answer took.
func (x *transfer) request(bulk bool) time.Duration {
	began := x.Now
	s, err := x.source.Streams.Open(bulk)
	x.require(err == nil, "opening a stream: %v", err)
	x.require(x.until(time.Minute, x.say(stream.Source, s.ID(), 100)), "the request never came")
	x.require(x.until(time.Minute, x.say(stream.Intake, s.ID(), 1000)), "the answer never came")
	took := x.Now.Sub(began)
	s.CloseWrite()
	x.intake.Streams.Stream(s.ID()).CloseWrite()
	x.FlushSource()
	x.flushIntake()
	return took
}

func eachLossAndClass(t *testing.T, test func(t *testing.T, loss float64, bulk bool)) {
	for _, loss := range []float64{0, 0.1} {
		for _, bulk := range []bool{true, false} {
			t.Run(fmt.Sprintf("loss=%v,bulk=%v", loss, bulk), func(t *testing.T) {
				t.Parallel()
				test(t, loss, bulk)
			})
		}
	}
}

func TestADownloadSendsNoMoreThanTheGatewaysPass(t *testing.T) {
	eachLossAndClass(t, func(t *testing.T, loss float64, bulk bool) {
		for _, pacing := range []string{"default", "constant"} {
			x := newTransfer(t, 1, pacing, loss)
			x.require(x.until(10*time.Minute, x.move(stream.Intake, bulk, 1, 2_000_000)), "it never came")
			x.require(float64(x.reached) < 1.05*float64(x.passed), "%s: of %d replies, the gateways passed %d", pacing, x.reached, x.passed)
			x.require(pacing == "constant" || x.first < 3*time.Second, "the first byte took %v", x.first)
		}
	})
}

func TestNoStreamOfEightFallsSilent(t *testing.T) {
	eachLossAndClass(t, func(t *testing.T, loss float64, bulk bool) {
		limit := 12 * time.Second
		if loss > 0 {
			limit = 17 * time.Second // a piece may need a repair
		}
		for _, pacing := range []string{"default", "fast"} {
			for from := range stream.Side(2) {
				x := newTransfer(t, 1, pacing, loss)
				x.require(x.until(10*time.Minute, x.move(from, bulk, 8, 400_000)), "they never came")
				x.require(max(x.first, x.silence) < limit, "%s, from %d: a silence of %v", pacing, from, max(x.first, x.silence))
			}
		}
	})
}

func TestARequestPassesADownload(t *testing.T) {
	eachLossAndClass(t, func(t *testing.T, loss float64, bulk bool) {
		x := newTransfer(t, 1, "default", loss)
		done := x.move(stream.Intake, bulk, 1, 4_000_000)
		var waits []time.Duration
		for !done() {
			waits = append(waits, x.request(bulk))
		}
		slices.Sort(waits)
		x.require(waits[len(waits)*9/10] < 4*time.Second, "requests took %v", waits)
	})
}

// BenchmarkTransfers gives the figures of journal/downloads.md, in simulated time. Each iteration has its own seed.
func BenchmarkTransfers(b *testing.B) {
	for _, c := range []struct {
		from          stream.Side
		streams, size int
		bulk          bool
	}{
		{stream.Intake, 1, 100_000, true}, {stream.Intake, 1, 3_000_000, true}, {stream.Intake, 1, 3_000_000, false}, {stream.Intake, 8, 700_000, true}, {stream.Intake, 8, 700_000, false},
		{stream.Source, 1, 3_000_000, true}, {stream.Source, 8, 700_000, true}, {stream.Source, 8, 700_000, false},
	} {
		for _, pacing := range []string{"default", "constant", "fast"} {
			for _, loss := range []float64{0, 0.1} {
				direction := [...]string{stream.Source: "up", stream.Intake: "down"}[c.from]
				b.Run(fmt.Sprintf("%s,%dx%d,bulk=%v,%s,loss=%v", direction, c.streams, c.size, c.bulk, pacing, loss), func(b *testing.B) {
					var speeds, firsts, silences []float64
					var reached, passed int
					for seed := uint64(0); b.Loop(); seed++ {
						x := newTransfer(b, seed, pacing, loss)
						done := x.move(c.from, c.bulk, c.streams, c.size)
						began := x.Now
						x.require(x.until(3*time.Hour, done), "they never came")
						speeds = append(speeds, float64(c.streams*c.size)/1024/x.Now.Sub(began).Seconds())
						firsts = append(firsts, x.first.Seconds())
						silences = append(silences, x.silence.Seconds())
						reached += x.reached
						passed += x.passed
					}
					b.ReportMetric(rank(speeds, 0.5), "KiB/s")
					b.ReportMetric(rank(firsts, 0.5), "first-s")
					b.ReportMetric(rank(silences, 0.5), "silence-s")
					b.ReportMetric(rank(silences, 1), "worst-s")
					b.ReportMetric(float64(reached)/float64(passed), "waste")
				})
			}
		}
	}
}

func BenchmarkRequestsBesideADownload(b *testing.B) {
	for _, loss := range []float64{0, 0.1} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			var waits []float64
			for seed := uint64(0); b.Loop(); seed++ {
				x := newTransfer(b, seed, "default", loss)
				for done := x.move(stream.Intake, true, 1, 5_000_000); !done(); {
					waits = append(waits, x.request(true).Seconds())
				}
			}
			b.ReportMetric(rank(waits, 0.5), "median-s")
			b.ReportMetric(rank(waits, 0.99), "p99-s")
		})
	}
}

// rank returns the value that has that share of the others below it.
func rank(values []float64, share float64) float64 {
	slices.Sort(values)
	return values[int(share*float64(len(values)-1)+0.5)]
}
