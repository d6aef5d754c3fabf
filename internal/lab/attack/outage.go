package attack

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
)

var outageAttack = Attack{
	Name: "outage", Title: "the service, while a gateway is down, guesses which sessions used it",
	Stage: virtualStage, Run: runOutage,
}

// An outage is one way for a gateway to fail.
type outage struct {
	name     string
	unlinks  bool    // its sources' links break at once
	noticed  float64 // how long the view takes to lose it
	ownAlone bool    // the control: its own sources renew their stocks, and no others do
}

const (
	outageAt   = settled + 10
	outageSeen = 150.0 // the renewals' minute, and time for what they lead to
	outageAUC  = 0.6
)

func runOutage(ctx context.Context, s Setting) (findings []Finding, err error) {
	measure := func(o outage, n int, activity func(*world) func() []int) float64 {
		samples, e := crowd(ctx, s.Seed, n, terms{}, func(i int, w *world) sample {
			return o.strike(w, i%2 == 0, activity)
		})
		err = cmp.Or(err, e)
		if err != nil {
			return math.NaN()
		}
		return learnAndGuess(samples)
	}
	outages := []outage{{name: "killed", unlinks: true, noticed: 1}, {name: "paused", noticed: 3}, {name: "silent", noticed: 12}}
	for _, o := range outages[:s.size(1, len(outages))] {
		finding := func(who string, n int, activity func(*world) func() []int) Finding {
			return Finding{What: o.name + ": " + who, Unit: "AUC", Chance: 0.5, Success: measure(o, n, activity)}
		}
		control := o
		control.ownAlone = true
		findings = append(findings,
			finding("sessions sent no message", s.size(1600, 12000), idling).
				within(outageAUC, "every source doing alike", measure(control, s.size(100, 1000), idling)),
			finding("sessions probed with 16 old blocks", s.size(100, 1000), probing))
		if !s.Short {
			findings = append(findings,
				finding("sessions in which the source writes", 4000, talking(stream.Source)),
				finding("sessions sent messages", 4000, talking(stream.Intake)),
				finding("sessions first sent a message two minutes later", 4000, answeredLater),
				finding("sessions that are uploading", 600, uploading))
		}
	}
	return findings, err
}

// strike fails a gateway, which is the source's own if used, and returns what the service saw.
func (o outage) strike(w *world, used bool, activity func(*world) func() []int) sample {
	own := &w.Own[w.Rand.IntN(2)]
	victim := own.Place
	for !used && (victim == w.Own[0].Place || victim == w.Own[1].Place) {
		victim = w.Rand.IntN(gatewayCount)
	}
	w.at(outageAt, func() {
		w.Crash(gatewayTier, []int{victim}, duration(o.noticed), time.Hour)
		own.Unlinked = used && o.unlinks
		w.TellSource()
		if used && o.ownAlone {
			w.After(duration(o.noticed), func() {
				w.source.Reconnected(w.Now) // which renews its stock
				w.FlushSource()
			})
		}
	})
	more := activity(w)
	w.runUntil(outageAt + outageSeen)
	s := sample{sought: used}
	for _, n := range append(outageFeatures(w.heard, outageAt+o.noticed), more()...) {
		s.features = append(s.features, small(n))
	}
	return s
}

// outageFeatures counts packets, missing numbers, blocks and requests in windows that run from the
// outage, from the new view, and from the first supply that follows it.
func outageFeatures(heard []sighting, viewAt float64) (features []int) {
	renewal := viewAt
	if i := slices.IndexFunc(heard, func(s sighting) bool { return s.at > viewAt && s.blocks > 0 && !s.probe }); i >= 0 {
		renewal = heard[i].at
	}
	features = append(features, int(renewal-viewAt))
	for _, from := range []float64{outageAt, viewAt, renewal} {
		for _, window := range [][2]float64{{0, 2}, {0, 4}, {2, 6}, {4, 8}, {0, 8}, {0, 16}, {8, 16}, {16, 32}, {0, 32}, {32, outageSeen}, {0, outageSeen}} {
			var packets, blocks, asks, probes, alarms int
			var before, after struct{ packet, block int } // the highest numbers seen
			for _, s := range heard {
				if s.at < from+window[1] {
					after.packet = max(after.packet, s.number)
					after.block = max(after.block, s.first+s.blocks)
				}
				if s.at < from+window[0] {
					before = after
				} else if s.at < from+window[1] {
					packets++
					blocks += s.blocks
					asks += count(s.ask)
					probes += count(s.probe)
					alarms += count(s.knock || s.dead)
				}
			}
			sent := after.packet - before.packet
			issued := after.block - before.block
			features = append(features, packets, sent, sent-packets, 100*packets/max(sent, 1), blocks/2, issued/2, (issued-blocks)/2, asks, probes, alarms)
		}
	}
	return features
}

// An activity is what goes on in a session during the outage. It returns a function that gives,
// afterwards, whatever more the service has seen.

func nothingMore() []int { return nil }

func idling(*world) func() []int { return nothingMore }

func uploading(w *world) func() []int {
	w.at(outageAt-2, func() { w.upload(3 << 20) }) // it takes less than ten seconds
	return nothingMore
}

// talking has one side write a message every two seconds or so, around the outage.
func talking(side stream.Side) func(*world) func() []int {
	return func(w *world) func() []int {
		w.converse(side, 0.2, outageAt+20)
		return func() (spent []int) {
			for _, seconds := range []float64{4, 8, 16, 32} {
				until, _ := slices.BinarySearch(w.replied, outageAt+seconds)
				from, _ := slices.BinarySearch(w.replied, outageAt)
				spent = append(spent, until-from)
			}
			return spent
		}
	}
}

// answeredLater has the service write once, on a stock that a quiet source has not renewed.
func answeredLater(w *world) func() []int {
	const at = outageAt + 120
	w.write(stream.Intake, at, messageSize)
	return func() (seen []int) {
		for _, seconds := range []float64{1.5, 2, 2.5, 3, 4, 6, 8} {
			seen = append(seen, count(slices.ContainsFunc(w.heard, func(s sighting) bool { return s.at > at && s.at < at+seconds })))
		}
		return seen
	}
}

// probing has the service fire blocks from before the outage one by one, each asking for an answer.
// Blocks with odd numbers end at one gateway, and even ones at the other.
func probing(w *world) func() []int {
	const (
		probes = 16
		every  = 5.0
	)
	var answered [2]int
	w.at(outageAt, func() {
		fired := 0
		for n := len(w.mint.fates) - 1; n >= 0 && fired < probes; n-- {
			if !w.received(n) || w.mint.fates[n].spent {
				continue
			}
			at := w.now() + every*float64(fired)
			w.at(at, func() { w.fire(n, w.keys.forge(0, new(supply.Snapshot))) })
			w.at(at+every+1, func() {
				answered[n%2] += count(slices.ContainsFunc(w.heard, func(s sighting) bool { return s.at > at+2 && s.blocks == 0 }))
			})
			fired++
		}
	})
	return func() []int {
		return []int{min(answered[0], answered[1]), max(answered[0], answered[1]), answered[0] + answered[1]}
	}
}

// received reports whether block n has reached the service.
func (w *world) received(n int) bool {
	return slices.ContainsFunc(w.heard, func(s sighting) bool { return s.first <= n && n < s.first+s.blocks })
}
