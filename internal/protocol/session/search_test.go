package session

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// This file searches for stalls that lie between faults. A seed names an ordeal: two or three mishaps in some
// order, which overlap or follow each other, while an editor writes.

var firstSeed = flag.Uint64("from", 0, "the first seed of the search for stalls, and of a crowd of uploads")

// A mishap breaks something for about so long, and returns how long it will be until that is mended.
type mishap struct {
	name   string
	shown  bool // by the view, or by the source's own links
	strike func(w *world, outage time.Duration) time.Duration
}

var mishaps = []mishap{
	{"a layer restarts", true, func(w *world, outage time.Duration) time.Duration {
		return w.lose(w.Rand.IntN(sim.GatewayTier), w.Rand.Perm(w.Relays), outage)
	}},
	{"much of a layer restarts", true, func(w *world, outage time.Duration) time.Duration {
		return w.lose(w.Rand.IntN(sim.GatewayTier), w.Rand.Perm(w.Relays)[:w.Relays/5+w.Rand.IntN(w.Relays*4/5)], outage)
	}},
	{"one of its gateways restarts", true, func(w *world, outage time.Duration) time.Duration {
		return w.lose(sim.GatewayTier, []int{w.Rand.IntN(2)}, outage)
	}},
	{"every gateway restarts", true, func(w *world, outage time.Duration) time.Duration {
		reconnected := w.lose(sim.GatewayTier, w.Rand.Perm(w.Gateways), outage) + w.Uniform(0, 3*time.Second)
		w.Isolate(reconnected)
		return reconnected
	}},
	{"the source is cut off", true, func(w *world, outage time.Duration) time.Duration {
		w.Isolate(outage)
		return outage
	}},
	{"the source restarts", true, func(w *world, outage time.Duration) time.Duration {
		w.crashSource(outage)
		return outage
	}},
	{"its intake node dies", true, func(w *world, _ time.Duration) time.Duration {
		takeover := w.Uniform(500*time.Millisecond, 3*time.Second)
		w.crashIntake(takeover)
		w.After(takeover, func() {
			w.NodeRuns++
			w.Publish()
		})
		return takeover
	}},
	{"the cell restarts", true, func(w *world, outage time.Duration) time.Duration {
		w.restartIntake(outage)
		return w.unlistService(outage)
	}},
	{"the cell loses power", true, func(w *world, outage time.Duration) time.Duration {
		w.restartIntake(outage) // which takes the whole shelf in any case
		return w.unlistService(outage)
	}},
	{"the cell is restored", true, func(w *world, outage time.Duration) time.Duration {
		w.restoreIntake(outage)
		return w.unlistService(outage)
	}},
	{"the authorities stop", false, func(w *world, outage time.Duration) time.Duration {
		w.Freeze(outage)
		return outage
	}},
	{"a jam", false, func(w *world, outage time.Duration) time.Duration {
		queue := w.Uniform(3*time.Second, 7*time.Second)
		w.Queue = queue
		w.Filter = func(bool) bool { return w.Rand.IntN(2) == 0 }
		w.After(outage, func() {
			w.Queue = 0
			w.Filter = nil
		})
		return outage + queue
	}},
}

// lose crashes nodes, which the view shows within a few seconds.
func (w *world) lose(tier int, places []int, outage time.Duration) time.Duration {
	noticed := w.Uniform(500*time.Millisecond, 4*time.Second)
	w.Crash(tier, places, noticed, noticed+time.Second+outage)
	return noticed + time.Second + outage
}

// unlistService has the view show an outage of the whole cell, from its first second on.
func (w *world) unlistService(outage time.Duration) time.Duration {
	for after, change := range map[time.Duration]int{time.Second: 1, outage + time.Millisecond: -1} {
		w.After(after, func() {
			w.ServiceAway += change
			w.Publish()
		})
	}
	return outage + time.Millisecond
}

// An ordeal is a world whose last mishap has just been mended.
type ordeal struct {
	*world
	talk  *talk
	story []string
	shown bool // all of its mishaps
}

// newOrdeal takes its mishaps from the seed's digits, so that a run of seeds has every pair and three in every
// order. watch sees the world before the first, and may be nil.
func newOrdeal(tb testing.TB, seed uint64, watch func(*world)) *ordeal {
	r := rand.New(rand.NewPCG(seed, 3))
	o := &ordeal{world: newWorld(tb, seed, gentle()), shown: true}
	state := oneOf(r, "opening", "talking", "quiet")
	id := stream.ID(stream.Intake) // the editor's own, in an opening
	if state != "opening" {
		id = o.open().chat(false)
	}
	if state == "quiet" {
		o.run(o.Uniform(time.Minute, 5*time.Minute))
	}
	o.story = []string{state}
	o.talk = newTalk(o.world, id)
	if watch != nil {
		watch(o.world)
	}

	n := uint64(len(mishaps))
	chosen := []uint64{seed % n, seed / n % n}
	if third := seed / n / n % (n + 1); third < n {
		chosen = append(chosen, third)
	}
	var mended time.Duration
	at := o.Uniform(time.Second, 8*time.Second)
	for _, i := range chosen {
		m := mishaps[i]
		outage := o.Uniform(time.Second, oneOf(r, 8*time.Second, 30*time.Second, 2*time.Minute))
		o.shown = o.shown && m.shown
		if r.IntN(2) == 0 {
			o.talk.burst(stream.Intake, at+o.Uniform(-time.Second, outage), oneOf(r, 1, 3, 12), 300*time.Millisecond, 120, 1000, 2000)
		}
		o.run(at)
		lasts := m.strike(o.world, outage)
		o.tell(fmt.Sprintf("%s for %.1f s", m.name, lasts.Seconds()))
		mended = max(mended-at, lasts)
		at = o.Uniform(0, oneOf(r, lasts, lasts+10*time.Second, lasts+time.Minute))
	}
	o.run(mended + time.Millisecond)
	o.tell("all is mended")
	return o
}

func (o *ordeal) tell(news string) {
	o.story = append(o.story, news)
	if o.onNews != nil {
		o.onNews(news)
	}
}

// lastWord has the editor write once more, at once or a little later, and reports whether all has arrived.
func (o *ordeal) lastWord() (arrived func() bool) {
	o.require(o.until(eventually, func() bool { return o.mux(stream.Intake) != nil }), "the session never opened")
	o.talk.catchUp(stream.Intake)
	if len(o.talk.waiting[stream.Intake]) == 0 {
		o.run(o.Uniform(0, oneOf(o.Rand, time.Second, time.Minute)))
		o.talk.burst(stream.Intake, 0, 1, 0, 120, 1000, 2000)
		o.run(0)
	}
	delivered := len(o.talk.waits[stream.Intake])
	return func() bool { return len(o.talk.waits[stream.Intake]) > delivered }
}

func (o *ordeal) String() string { return strings.Join(o.story, "; ") }

// kind says which of the bounds in docs/resumption.md is the ordeal's.
func (o *ordeal) kind() string {
	switch {
	case !o.shown:
		return "untold"
	case o.Restores > 0:
		return "restored"
	}
	return "told"
}

// TestNoOrdealOutlastsItsBound loses nothing once all is mended. The usual number of seeds has every order.
func TestNoOrdealOutlastsItsBound(t *testing.T) {
	bounds := map[string][]stage{
		"told":     toldAfterMore,
		"restored": toldAfterMore,
		"untold":   untold,
	}
	const groups = 4
	for group := range uint64(groups) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + group; seed < *firstSeed+*seeds; seed += groups {
				o := newOrdeal(t, seed, nil)
				o.Loss = 0
				arrived := o.lastWord()
				o.carrying = map[BlockID]bool{}
				if !o.within(bounds[o.kind()], o.resumed(arrived)) {
					t.Errorf("a reply stalled; put \"ordeal seed=%d\" in a transcript: %v", seed, o)
				}
			}
		})
	}
}

// BenchmarkOrdeals goes on losing a tenth at each hop. Its waits are in simulated seconds, and it names the slowest.
func BenchmarkOrdeals(b *testing.B) {
	waits := map[string][]float64{}
	slowest := map[string]string{}
	for seed := *firstSeed; b.Loop(); seed++ {
		o := newOrdeal(b, seed, nil)
		arrived := o.lastWord()
		from := o.Now
		o.require(o.until(time.Hour, arrived), "the reply never arrived: %v", o)
		wait := o.Now.Sub(from).Seconds()
		if before := waits[o.kind()]; len(before) == 0 || wait > slices.Max(before) {
			slowest[o.kind()] = fmt.Sprintf("seed %d: %v", seed, o)
		}
		waits[o.kind()] = append(waits[o.kind()], wait)
	}
	for kind, all := range waits {
		for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1} {
			b.ReportMetric(quantile(all, q), kind+"-"+name)
		}
		b.Log(kind, slowest[kind])
	}
}
