package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// A transfer is a world whose gateways limit replies as real ones do, and what was seen of its streams.
type transfer struct {
	*world
	reached, passed int // replies, at the gateways
	last            map[stream.ID]time.Time
	downlink        *sim.Link     // of a fast source
	queues          []float64     // that its replies met there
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
		if x.downlink != nil {
			wait, passes = x.downlink.Pass(x.Now)
			x.queues = append(x.queues, wait.Seconds())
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
		if from == stream.Intake && bulk {
			x.agreed = true
			x.source.AllowDownload(int64(size))
		}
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

func TestAnAgreedDownloadOutrunsTheBudgetAndSurvivesCrashes(t *testing.T) {
	t.Parallel()
	const size = 12_000_000
	x := newTransfer(t, 1, "fast", 0.1)
	done := x.move(stream.Intake, true, 1, size)
	x.run(5 * time.Second)
	x.crashIntake(2 * time.Second)
	x.require(x.until(35*time.Second, done), "it has not come")
	x.run(5 * time.Minute)
	x.require(x.source.CredentialBytes() < 16<<10, "%d bytes of credentials stay", x.source.CredentialBytes())
	x.require(x.request(false) < 10*time.Second, "the stock was not made up")
}

// The service announces a window's worth, again and again, and spends the blocks on replies that bring next to nothing.
func TestALiarGetsOnlyTheBlocksThatWereAgreedTo(t *testing.T) {
	for _, c := range []struct {
		pacing         string
		agreed, allows int
	}{{"fast", 0, 0}, {"fast", 2_000_000, 2_000_000 / limits.BytesPerBlock}, {"default", 100_000_000, 0}} {
		x := newTransfer(t, 1, c.pacing, 0)
		id := x.chat(true)
		x.agreed = true
		x.source.AllowDownload(int64(c.agreed))
		x.AtGateway = func(block int, deliver func()) {
			if block%8 == 0 {
				deliver()
			}
		}
		x.feed(stream.Intake, id, 1<<30)
		before := x.tally.issued
		x.run(time.Minute)
		drawn := x.tally.issued - before
		x.require(c.allows <= drawn && drawn <= c.allows+cloak.Budget(time.Minute), "%+v: it drew %d blocks", c, drawn)
	}
}

func TestADownloadSlowsToItsLink(t *testing.T) {
	for name, depth := range map[string]time.Duration{"that queues": 8 * time.Second, "that drops": time.Second / 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTransfer(t, 1, "fast", 0.1)
			x.downlink = &sim.Link{Rate: 60, Depth: depth}
			x.move(stream.Intake, true, 1, 30_000_000)
			x.run(30 * time.Second)
			x.reached = 0
			x.passed = 0
			x.queues = nil
			x.run(time.Minute)
			queue := rank(x.queues, 0.5)
			x.require(x.passed > 60*40 && x.reached < x.passed*5/4 && queue < 1, "of %d replies %d passed, with a queue of %.1f s", x.reached, x.passed, queue)
		})
	}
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

func BenchmarkFastDownloads(b *testing.B) {
	for _, c := range []struct {
		size int
		loss float64
		link sim.Link
	}{
		{size: 1e6, loss: 0.1}, {size: 5e6, loss: 0.1}, {size: 20e6, loss: 0.1}, {size: 20e6}, {size: 100e6, loss: 0.1},
		{20e6, 0.1, sim.Link{Rate: 60, Depth: 8 * time.Second}}, {20e6, 0.1, sim.Link{Rate: 60, Depth: time.Second / 4}},
		{20e6, 0, sim.Link{Rate: 300, Depth: 8 * time.Second}}, {20e6, 0.1, sim.Link{Rate: 300, Depth: time.Second / 10}},
	} {
		b.Run(fmt.Sprintf("size=%d,loss=%v,link=%v,depth=%v", c.size, c.loss, c.link.Rate, c.link.Depth), func(b *testing.B) {
			var speeds, blocks, queues, waste []float64
			credentials := 0
			for seed := uint64(0); b.Loop(); seed++ {
				x := newTransfer(b, seed, "fast", c.loss)
				if c.link.Rate > 0 {
					x.downlink = new(c.link)
				}
				done := x.move(stream.Intake, true, 1, c.size)
				began := x.Now
				x.require(x.until(time.Hour, done), "it never came")
				speeds = append(speeds, float64(c.size)/1024/x.Now.Sub(began).Seconds())
				blocks = append(blocks, float64(x.tally.issued*pieceRoom)/float64(c.size))
				queues = append(queues, rank(append(x.queues, 0), 0.5))
				waste = append(waste, float64(x.reached)/float64(x.passed))
				credentials = max(credentials, x.tally.credentialBytes)
			}
			b.ReportMetric(rank(speeds, 0.5), "KiB/s")
			b.ReportMetric(rank(speeds, 0), "least-KiB/s")
			b.ReportMetric(rank(blocks, 0.5), "blocks/symbol")
			b.ReportMetric(rank(queues, 0.5), "queue-s")
			b.ReportMetric(rank(waste, 0.5), "waste")
			b.ReportMetric(float64(credentials), "credential-bytes")
		})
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
