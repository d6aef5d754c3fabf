package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// A crowd is worlds whose uploads all pass one bottleneck, just before the intake.
type crowd struct {
	worlds     []*world
	bottleneck *sim.Link
	queues     []time.Duration // at each second
}

// newCrowd starts so many endless uploads, with room for each to send share packets a second.
func newCrowd(tb testing.TB, count int, share float64, depth time.Duration) *crowd {
	c := &crowd{bottleneck: &sim.Link{Rate: float64(count) * share * (1 - lossy().ListedLoss), Depth: depth}}
	for seed := range uint64(count) {
		w := newWorld(tb, *firstSeed+seed, lossy())
		w.run(time.Minute)
		w.Bottleneck = c.bottleneck
		s, err := w.source.Streams.Open(true)
		w.require(err == nil, "opening a stream: %v", err)
		w.upload(s.ID(), 1<<30)
		c.worlds = append(c.worlds, w)
	}
	return c
}

// run steps the worlds in a random order, so that none is always first at the bottleneck.
func (c *crowd) run(seconds int) {
	const steps = 200
	first := c.worlds[0]
	for range seconds {
		for range steps {
			for _, i := range first.Rand.Perm(len(c.worlds)) {
				c.worlds[i].run(time.Second / steps)
			}
		}
		c.queues = append(c.queues, c.bottleneck.Backlog(first.Now))
	}
}

// outcome returns the share of the bottleneck that carried new bytes, Jain's index of fairness, and the median queue.
func (c *crowd) outcome() (used, fairness float64, queue time.Duration) {
	var sum, squares float64
	for _, w := range c.worlds {
		got := float64(w.intake.Streams.Streams()[0].Status().Received)
		sum += got
		squares += got * got
	}
	capacity := c.bottleneck.Rate * float64(len(c.queues)*bodyRoom)
	queues := slices.Sorted(slices.Values(c.queues))
	return sum / capacity, sum * sum / squares / float64(len(c.worlds)), queues[len(queues)/2]
}

func TestUploadsShareABottleneck(t *testing.T) {
	for name, depth := range map[string]time.Duration{"that queues": 10 * time.Second, "that drops": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 6, 160, depth)
			c.run(60)
			used, fairness, queue := c.outcome()
			if used < 0.45 || fairness < 0.85 || queue > time.Second {
				t.Errorf("%.2f was used, with a fairness of %.2f and a queue of %v", used, fairness, queue)
			}
		})
	}
}

// A supply that was lost just before is no sign of congestion.
func TestAnUploadIsNotBlamedForAnEarlierSilence(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.source.asked(w.Now.Add(-6 * time.Second))
	w.require(w.until(time.Minute, w.document(stream.Source, 1<<20)) && !w.source.congestion.wary, "it slowed down")
}

// A repair can complete a whole window at once, which is more than a store takes in one commit.
func TestNoCommitHoldsAWholeWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(true)
	done := w.upload(id, 7<<20)
	w.run(5 * time.Second)
	w.Filter = func(reply bool) bool { return reply }
	w.run(100 * time.Millisecond)
	w.Filter = nil

	var received uint64
	w.require(w.until(time.Minute, func() bool {
		now := w.intake.Streams.Stream(id).Status().Received
		w.require(now-received < 2<<20, "%d bytes came into order at once", now-received)
		received = now
		return done()
	}), "the upload never finished")
}

// BenchmarkDocuments gives the figures of journal/uploads.md, in simulated time. Each iteration has its own seed.
func BenchmarkDocuments(b *testing.B) {
	for _, c := range []struct {
		from   stream.Side
		size   int
		loss   float64
		uplink float64
	}{
		{stream.Source, 100_000, 0.1, 0}, {stream.Source, 1_000_000, 0.1, 0}, {stream.Source, 20_000_000, 0.1, 0},
		{stream.Source, 20_000_000, 0, 0}, {stream.Source, 10_000_000, 0.1, 57},
		{stream.Intake, 5_000_000, 0.1, 0}, {stream.Intake, 5_000_000, 0, 0},
	} {
		direction := [...]string{stream.Source: "up", stream.Intake: "down"}[c.from]
		b.Run(fmt.Sprintf("%s,size=%d,loss=%v,uplink=%v", direction, c.size, c.loss, c.uplink), func(b *testing.B) {
			var speeds []float64
			for seed := uint64(0); b.Loop(); seed++ {
				w := newWorld(b, seed, lossy().losing(c.loss)).open()
				if c.uplink > 0 {
					w.Uplink = &sim.Link{Rate: c.uplink, Depth: time.Minute}
				}
				began := w.Now
				w.require(w.until(time.Hour, w.document(c.from, c.size)), "the document never arrived")
				speeds = append(speeds, float64(c.size)/1024/w.Now.Sub(began).Seconds())
			}
			slices.Sort(speeds)
			b.ReportMetric(speeds[0], "least-KiB/s")
			b.ReportMetric(speeds[len(speeds)/2], "median-KiB/s")
		})
	}
}

func BenchmarkCrowd(b *testing.B) {
	for _, share := range []float64{160, 40} {
		b.Run(fmt.Sprint("share=", share), func(b *testing.B) {
			for b.Loop() {
				c := newCrowd(b, 20, share, 10*time.Second)
				c.run(90)
				used, fairness, queue := c.outcome()
				b.ReportMetric(used, "used")
				b.ReportMetric(fairness, "fairness")
				b.ReportMetric(queue.Seconds(), "median-queue-s")
				b.ReportMetric(slices.Max(c.queues).Seconds(), "longest-queue-s")
			}
		})
	}
}

// document sends so many bytes on a new bulk stream, and returns a function that reports whether they have arrived.
func (w *world) document(from stream.Side, size int) (arrived func() bool) {
	s, err := w.mux(from).Open(true)
	w.require(err == nil, "opening a stream: %v", err)
	if from == stream.Source {
		return w.upload(s.ID(), size)
	}
	return w.say(from, s.ID(), size)
}
