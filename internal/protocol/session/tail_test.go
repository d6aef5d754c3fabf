package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// slowestAfterALostSite returns the longest wait of one burst to a quiet source, as `site-lost` has them: a third are
// of its surge, and the rest are written at any time during the cut.
func slowestAfterALostSite(tb testing.TB, seed uint64) float64 {
	w := newWorld(tb, seed, threeSites())
	talk := newTalk(w, w.open().greet())
	talk.sealing = sealedReply
	w.run(w.Uniform(30*time.Second, time.Minute))
	w.cutSites(0, 1, 40*time.Second, 0)
	count := 12
	if seed%3 == 0 {
		talk.burst(stream.Intake, w.Uniform(5*time.Second, 15*time.Second), count, 200*time.Millisecond, 300, 1000, 2000)
	} else {
		count = w.logNormal(2, 12, 30)
		talk.burst(stream.Intake, w.Uniform(0, 40*time.Second), count, 700*time.Millisecond, 120, 1500, 8000)
	}
	w.require(w.until(time.Hour, func() bool { return len(talk.waits[stream.Intake]) == count }), "the burst has not come")
	return slices.Max(talk.waits[stream.Intake])
}

// BenchmarkLostSitesTail counts the slow bursts of -seeds, of which a full run has 6,000. It also prints what a
// crowd of 40,000 idle sources sends in a second, for each 3 s after the cut.
func BenchmarkLostSitesTail(b *testing.B) {
	limits := []float64{6, 9, 12, 20, 30}
	over := make([]int, len(limits))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		wait := slowestAfterALostSite(b, seed)
		for i, limit := range limits {
			if wait > limit {
				over[i]++
			}
		}
		if wait > 12 {
			fmt.Printf("seed %d: %.1f s\n", seed, wait)
		}
	}
	fmt.Println("over", limits, "s:", over)

	const idle = 1000
	spells := make([]tally, 30)
	for seed := range uint64(idle) {
		w := newWorld(b, seed, threeSites()).open()
		w.run(time.Minute)
		w.cutSites(0, 1, 40*time.Second, 0)
		for i := range spells {
			w.tally = tally{}
			w.run(peakOver)
			spells[i].add(w.tally)
		}
	}
	const scale = 40000 / idle / 3.0
	for i, s := range spells {
		fmt.Printf("%2d s: slots %5.0f  supplies %5.0f  blocks %6.0f  commits %4.0f\n",
			3*i, scale*float64(s.slots), scale*float64(s.forward), scale*float64(s.issued), scale*float64(s.commits))
	}
}

// No snapshot comes, so every source sends its whole round. Three survivors are as good as a supply.
func TestALostSitesSuppliesComeSteadilyAndNoneHurries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		w := newWorld(t, seed, threeSites()).open()
		w.run(time.Minute)
		w.Filter = func(bool) bool { return false }
		w.run(5 * time.Second)
		w.CrashSite(0, 0, time.Hour)
		w.run(0)
		w.tally = tally{}
		survivors := w.source.Stock()
		if survivors < 12 || w.source.Pacer.Level() > quiet {
			continue
		}
		hurried := w.until(21*time.Second, func() bool { return w.source.Pacer.Level() > quiet })
		w.require(!hurried && w.tally.forward+survivors/3 >= 8, "%d supplies have left, beside %d survivors; it hurried: %v", w.tally.forward, survivors, hurried)
	}
}
