package session

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// This file measures how replies fare in the shapes of correlated loss.

const (
	warmUp = 45 * time.Second
	// A reply that has not come so long after the traffic is taken never to come.
	never = 30 * time.Minute
	// Peaks are over so long.
	peakOver = 3 * time.Second
)

// A fare is what the sessions of a shape came to.
type fare struct {
	sessions int
	waits    [2][]float64 // by sender
	overdue  []float64    // the replies' waits from the mending, in round trips, for those that came after it
	opens    []float64
	lost     int // replies that never came
	starved  int // replies that waited for a block
	spells   []tally

	slowest     float64
	slowestSeed uint64
}

func (f *fare) add(other fare) {
	f.sessions += other.sessions
	for side := range f.waits {
		f.waits[side] = append(f.waits[side], other.waits[side]...)
	}
	f.overdue = append(f.overdue, other.overdue...)
	f.opens = append(f.opens, other.opens...)
	f.lost += other.lost
	f.starved += other.starved
	for i, spell := range other.spells {
		if i == len(f.spells) {
			f.spells = append(f.spells, tally{})
		}
		f.spells[i].add(spell)
	}
	if other.slowest > f.slowest {
		f.slowest = other.slowest
		f.slowestSeed = other.slowestSeed
	}
}

// world returns a seed's world, before its source has sent anything.
func (h shape) world(tb testing.TB, seed uint64, varied bool) (*world, variation) {
	var v variation
	if varied {
		v.rand = rand.New(rand.NewPCG(seed, 2))
	}
	h.early = true
	w := newWorld(tb, seed, v.network(h.conditions))
	w.MeasureLoss(time.Duration(v.between(0, 0, 600)) * time.Second)
	w.WatchForOutages()
	return w, v
}

// keepLookoutBusy stands for the node's other sessions, some of which have a reply unanswered at any time.
func (w *world) keepLookoutBusy() {
	w.config.Lookout.watch()
	w.After(time.Second, w.keepLookoutBusy)
}

// share returns a seed's share of the traffic, which follows Zipf's law.
func (h shape) share(seed uint64) float64 {
	const exponent = 0.6
	const stride = 7919 // a prime, so that any run of seeds has ranks from all over
	all := (math.Pow(float64(h.sessions)+0.5, 1-exponent) - math.Pow(0.5, 1-exponent)) / (1 - exponent)
	return math.Pow(float64(1+seed*stride%uint64(h.sessions)), -exponent) / all
}

// converse runs one session through the shape. watch may be nil.
func (h shape) converse(tb testing.TB, seed uint64, varied bool, watch func(*world)) fare {
	w, v := h.world(tb, seed, varied)
	talk := newTalk(w, w.greet())
	talk.sealing = h.sealing
	w.run(sim.Genesis.Add(warmUp).Sub(w.Now))
	w.keepLookoutBusy()
	h.planTraffic(talk, rand.New(rand.NewPCG(seed, 3)), h.share(seed))
	mended := w.Now.Add(h.strike(w, v))
	f := fare{sessions: 1, slowestSeed: seed}
	f.follow(talk, mended)
	if watch != nil {
		watch(w)
	}
	for range h.lasts / peakOver {
		w.tally = tally{}
		w.run(peakOver)
		f.spells = append(f.spells, w.tally)
	}
	w.run(30 * time.Second) // for the last bursts
	w.until(never, func() bool { return len(talk.waiting[stream.Intake])+len(talk.waiting[stream.Source]) == 0 })
	f.waits = talk.waits
	f.lost = len(talk.waiting[stream.Intake])
	for range f.lost {
		f.waits[stream.Intake] = append(f.waits[stream.Intake], math.Inf(1))
	}
	f.slowest = slices.Max(append([]float64{0}, f.waits[stream.Intake]...))
	return f
}

// planTraffic draws from a generator of its own, so that every policy meets the same traffic.
func (h shape) planTraffic(talk *talk, random *rand.Rand, share float64) {
	w := talk.w
	others := w.Rand
	w.Rand = random
	defer func() { w.Rand = others }()
	between := time.Duration(float64(time.Second) / (h.replies * share))
	for at := w.Exponential(between); at < h.lasts; at += w.Exponential(between) {
		talk.burst(stream.Intake, at, w.logNormal(2, 12, 30), 700*time.Millisecond, 120, 1500, 8000)
	}
	between = time.Duration(float64(time.Second) / (h.messages * share))
	for at := w.Exponential(between); at < h.lasts; at += w.Exponential(between) {
		talk.burst(stream.Source, at, w.logNormal(1, 6, 12), 3*time.Second, 150, 2500, 20000)
	}
	if s := h.surge; w.Rand.Float64() < s.share {
		talk.burst(stream.Intake, w.Uniform(s.at, s.at+s.over), s.count, s.gap, s.median, s.p99, s.most)
	}
}

// follow counts the replies that starve, as the lab does, and times those that come after the mending.
func (f *fare) follow(talk *talk, mended time.Time) {
	w := talk.w
	var counted uint64
	w.onFlush = func() {
		chat := w.intake.Streams.Stream(talk.id)
		if chat == nil || !w.intake.Starved() {
			return
		}
		status := chat.Status()
		for _, m := range talk.waiting[stream.Intake] {
			if m.end > max(counted, status.Sent) && m.end <= status.Written {
				counted = m.end
				f.starved++
			}
		}
	}
	deliver := w.onDelivered
	w.onDelivered = func(to stream.Side, id stream.ID, upTo uint64) {
		for _, m := range talk.waiting[stream.Intake] {
			if to == stream.Source && m.end <= upTo && w.Now.After(mended) {
				f.overdue = append(f.overdue, float64(min(w.Now.Sub(mended), w.Now.Sub(m.at)))/float64(unloaded(w.View)))
			}
		}
		deliver(to, id, upTo)
	}
}

// arrive has a newcomer open a session at some time during the traffic.
func (h shape) arrive(tb testing.TB, seed uint64, varied bool) fare {
	w, v := h.world(tb, seed, varied)
	w.crashSource(warmUp + w.Uniform(0, h.lasts))
	w.keepLookoutBusy()
	w.After(warmUp, func() { h.strike(w, v) })
	w.until(never, func() bool { return w.source != nil })
	began := w.Now
	w.until(never, w.source.Established)
	return fare{opens: []float64{w.Now.Sub(began).Seconds()}}
}

// run takes so many sessions through the shape, and a tenth as many newcomers.
func (h shape) run(tb testing.TB, first, sessions uint64, varied bool) (total fare) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+sessions; seed++ {
		group.Go(func() error {
			got := h.converse(tb, seed, varied, nil)
			if seed%10 == 0 {
				got.add(h.arrive(tb, seed, varied))
			}
			mu.Lock()
			defer mu.Unlock()
			total.add(got)
			return nil
		})
	}
	_ = group.Wait()
	return total
}

// String gives waits in seconds, and what is sent for one session in a minute.
func (f fare) String() string {
	var all tally
	peak := 0
	for _, spell := range f.spells {
		all.add(spell)
		peak = max(peak, spell.issued)
	}
	minutes := float64(f.sessions) * (time.Duration(len(f.spells)) * peakOver).Minutes()
	packets := all.slots + all.spent[ForData] + all.spent[ForRepair] + all.spent[ForControl]
	replies := f.waits[stream.Intake]
	overdue := append([]float64{0}, f.overdue...)
	return fmt.Sprintf("p99 %5.2f  p99.9 %5.1f  slowest %5.1f  starved %4.1f%%  mended: p99 %4.1f R, slowest %5.1f R  "+
		"source p99 %4.1f  opening p90 %4.1f, p99 %5.1f  packets %5.1f  blocks %5.1f, peak %4.0f  commits %4.1f  (seed %d)",
		quantile(replies, 0.99), quantile(replies, 0.999), f.slowest, 100*float64(f.starved)/float64(len(replies)),
		quantile(overdue, 0.99), quantile(overdue, 1), quantile(f.waits[stream.Source], 0.99), quantile(f.opens, 0.9), quantile(f.opens, 0.99),
		float64(packets)/minutes, float64(all.issued)/minutes, float64(peak*len(f.spells))/minutes, float64(all.commits)/minutes, f.slowestSeed)
}

// Once paths work again, no reply waits for long, and none for ever. A round trip's holds are random, and a third of all
// packets are still lost, so the slowest of thousands has a bound of its own.
func TestRepliesFlowAgainSoonAfterCorrelatedLoss(t *testing.T) {
	const (
		mostly  = 3 // round trips, for 99 in 100
		atWorst = 10
	)
	for _, name := range []string{"after-the-flap", "flapping-site", "unseen-gateway-outage"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := shapes()[name].run(t, 0, max(*seeds/10, 200), false)
			if f.lost > 0 || quantile(f.overdue, 0.99) > mostly || quantile(f.overdue, 1) > atWorst {
				t.Errorf("replies waited long after the mending: %v", f)
			}
		})
	}
}

var shapeNames = flag.String("shapes", "", "a pattern for the shapes that BenchmarkShapes runs")

// BenchmarkShapes prints the figures of each shape, as its scenario has it and with drawn variations, for -seeds sessions.
func BenchmarkShapes(b *testing.B) {
	all := shapes()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		for _, kind := range []string{"plain", "varied"} {
			if regexp.MustCompile(*shapeNames).MatchString(name + "/" + kind) {
				fmt.Printf("%-28s %v\n", name+"/"+kind, all[name].run(b, *oneSeed, *seeds, kind == "varied"))
			}
		}
	}
}
