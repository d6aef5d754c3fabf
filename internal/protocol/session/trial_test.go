package session

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// BenchmarkTrial prints which kinds of reply are the slow ones.
func BenchmarkTrial(b *testing.B) {
	h := shapes()[*shapeNames]
	if *shapeNames == "thin" { // only the sessions of site-lost's surge
		h = shapes()["site-lost"]
		h.replies = 1e-3
		h.messages = 1e-3
		h.lasts = 42 * time.Second
		h.surge.at = 12 * time.Second
		h.surge.share = limits.Trial("surged", 1)
		h.strike = func(w *world, _ variation) time.Duration { return w.cutSites(7*time.Second, int(limits.Trial("cuts", 1)), 40*time.Second, 0) }
	}
	h.sealing = sealedReply
	h.beat = time.Duration(limits.Trial("beat", 110)) * time.Millisecond
	h.config.Capacity = int(limits.Trial("cap", 64))
	over := limits.Trial("over", 1.9)
	every := uint64(limits.Trial("idle", 20))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var waits []float64
	kinds := map[string][2]int{}
	var all tally
	var spells []tally
	var slowest []string
	stuck := [4]int{}
	starved := 0
	for seed := *oneSeed; seed < *oneSeed+*seeds; seed++ {
		group.Go(func() error {
			w, v := h.world(b, seed, false)
			// Most sessions with no reply are left out.
			r := rand.New(rand.NewPCG(seed, 9))
			type msg struct {
				at    time.Duration
				surge bool
				size  int
			}
			var msgs []msg
			others := w.Rand
			w.Rand = r
			share := h.share(seed)
			add := func(at time.Duration, count int, gap time.Duration, a, b, c float64, surge bool) {
				for range count {
					msgs = append(msgs, msg{at, surge, w.logNormal(a, b, c)})
					at += w.Exponential(gap)
				}
			}
			between := time.Duration(float64(time.Second) / (h.replies * share))
			for at := w.Exponential(between); at < h.lasts; at += w.Exponential(between) {
				add(at, w.logNormal(2, 12, 30), 700*time.Millisecond, 120, 1500, 8000, false)
			}
			if s := h.surge; r.Float64() < s.share {
				add(w.Uniform(s.at, s.at+s.over), s.count, s.gap, s.median, s.p99, s.most, true)
			}
			w.Rand = others
			weight := 1
			if len(msgs) == 0 {
				if seed%every != 0 {
					return nil
				}
				weight = int(every)
			}
			slices.SortFunc(msgs, func(a, b msg) int { return int(a.at - b.at) })
			talk := newTalk(w, w.greet())
			talk.sealing = h.sealing
			w.run(sim.Genesis.Add(warmUp).Sub(w.Now))
			w.keepLookoutBusy()
			start := w.Now
			gates := [2]*rate.Limiter{rate.NewLimiter(8, 16), rate.NewLimiter(8, 16)}
			w.AtGateway = func(block int, deliver func()) {
				if limits.Trial("nogate", 0) > 0 || gates[w.OwnIndex(w.Mint.Specs[block].Path[3].Ref)].AllowN(w.Now, 1) {
					deliver()
				}
			}
			for _, m := range msgs {
				w.After(m.at, func() {
					talk.written[stream.Intake] += uint64(20 + h.sealing + m.size)
					talk.waiting[stream.Intake] = append(talk.waiting[stream.Intake], message{talk.written[stream.Intake], w.Now})
					if os.Getenv("TRACE") != "" {
						fmt.Printf("%7.2f write %d\n", w.Now.Sub(start).Seconds(), m.size)
					}
					talk.catchUp(stream.Intake)
				})
			}
			others = w.Rand
			w.Rand = r
			between = time.Duration(float64(time.Second) / (h.messages * share))
			for at := w.Exponential(between); at < h.lasts; at += w.Exponential(between) {
				talk.burst(stream.Source, at, w.logNormal(1, 6, 12), 3*time.Second, 150, 2500, 20000)
			}
			mended := w.Now.Add(h.strike(w, v))
			w.Rand = others
			var f fare
			f.follow(talk, mended)
			if os.Getenv("TRACE") != "" {
				w.OnTrip = func(t sim.Trip) {
					stock := -1
					if w.intake != nil {
						stock = w.intake.Stock()
					}
					fmt.Printf("%7.2f reply=%v cover=%v passed=%d at %.2f stock %d thinks %d waiting %d issued %d\n", w.Now.Sub(start).Seconds(), t.Reply, t.Cover, t.Passed, (w.Now.Sub(start) + t.Transit).Seconds(), stock, w.source.Stock(), len(talk.waiting[stream.Intake]), w.tally.issued)
				}
				onView := w.OnView
				w.OnView = func() {
					onView()
					fmt.Printf("%7.2f VIEW %d\n", w.Now.Sub(start).Seconds(), len(w.View.Nodes(0)))
				}
			}
			for range h.lasts / peakOver {
				w.tally = tally{}
				w.run(peakOver)
				f.spells = append(f.spells, w.tally)
			}
			w.tally = tally{}
			w.until(never, func() bool { return len(talk.waits[stream.Intake]) == len(msgs) })
			w.run(time.Second)
			mu.Lock()
			defer mu.Unlock()
			all.spent[ForData] += w.tally.spent[ForData]
			all.spent[ForRepair] += w.tally.spent[ForRepair]
			if spells == nil {
				spells = make([]tally, len(f.spells))
			}
			for i, s := range f.spells {
				for range weight {
					all.add(s)
					spells[i].add(s)
				}
			}
			starved += f.starved
			got := talk.waits[stream.Intake]
			waits = append(waits, got...)
			for i, wait := range got {
				m := msgs[i]
				kind := "chat"
				if m.surge {
					kind = "surge"
				} else if *shapeNames == "calm" && m.at > 49*time.Second && m.at < 62*time.Second || *shapeNames == "site-lost" && m.at > 124*time.Second && m.at < 128*time.Second {
					kind = "fault"
				}
				if kind != "fault" {
					if i == 0 || m.at-msgs[i-1].at > 1500*time.Millisecond {
						kind += "-first"
					}
					if i == len(msgs)-1 || msgs[i+1].at-m.at > 1000*time.Millisecond {
						kind += "-last"
					}
				}
				k := kinds[kind]
				k[0]++
				if wait > over {
					k[1]++
				}
				kinds[kind] = k
			}
			if len(got) > 0 {
				most := slices.Max(got)
				for i, limit := range []float64{8, 12, 20, 60} {
					if most > limit {
						stuck[i]++
					}
				}
				slowest = append(slowest, fmt.Sprintf("%06.1f/%d", most, seed))
			}
			return nil
		})
	}
	_ = group.Wait()
	slow := 0
	text := ""
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		slow += kinds[kind][1]
		text += fmt.Sprintf(" %s %d/%d", kind, kinds[kind][1], kinds[kind][0])
	}
	peak, peakBlocks, surging := 0, 0, 0
	for i, s := range spells {
		n := s.slots + s.spent[ForData] + s.spent[ForRepair] + s.spent[ForControl]
		peak = max(peak, n/3)
		peakBlocks = max(peakBlocks, s.issued/3)
		if at := time.Duration(i) * peakOver; at >= h.surge.at-peakOver && at < h.surge.at+h.surge.over {
			surging += n
		}
	}
	slices.Sort(slowest)
	waits = append(waits, 0)
	if limits.Trial("spells", 0) > 0 {
		for _, s := range spells {
			text += fmt.Sprintf(" %d/%d/%d", s.slots, s.forward, s.issued)
		}
	}
	n := float64(len(waits))
	fmt.Printf("%s\n  p99 %.3f p999 %.2f over %.2f%% blocks %.2f starved %.2f%% | slots %dk real %dk replies %dk issued %dk commits %dk peak %d,%d surge %dk | stuck %v %v\n  %s\n", os.Getenv("WICK_TRIAL"),
		quantile(waits, 0.99), quantile(waits, 0.999), 100*float64(slow)/n, float64(all.spent[ForData]+all.spent[ForRepair])/n, 100*float64(starved)/n,
		all.slots/1000, all.forward/1000, (all.spent[ForData]+all.spent[ForRepair]+all.spent[ForControl])/1000, all.issued/1000, all.commits/1000, peak, peakBlocks, surging/1000, stuck, slowest[max(len(slowest)-3, 0):], text)
}
