package sim

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/protocol/trial"
	"example.org/wick/sphinx"
)

func (v *View) Awaits(ref sphinx.Ref) bool {
	return len(v.awaited) > 0 && slices.Contains(v.awaited, sphinx.Ref{Node: ref.Node, Key: ref.Key &^ 0xff})
}
func (v *View) Outage() bool    { return v.outage }
func (v *View) Recoveries() int { return v.recoveries }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// CutSite is CrashSite for nodes that go on running.
func (w *World) CutSite(site int, noticed, outage time.Duration) {
	keep := seconds(trial.KeepKey)
	if keep == 0 {
		w.CrashSite(site, noticed, outage)
		return
	}
	var all []*node
	for _, nodes := range w.nodes {
		for place := site; place < len(nodes); place += w.Sites {
			if !nodes[place].down {
				all = append(all, &nodes[place])
			}
		}
	}
	at := func(d time.Duration, f func(*node)) {
		w.After(d, func() {
			for _, n := range all {
				f(n)
			}
			if d > 0 {
				w.Publish()
			}
		})
	}
	outage = max(outage, noticed+time.Second)
	at(0, func(n *node) { n.down = true })
	at(noticed, func(n *node) {
		n.unlisted = true
		n.awaited = true
	})
	if noticed+keep < outage {
		at(noticed+keep, func(n *node) {
			n.awaited = false
			n.generation++
		})
	}
	at(outage, func(n *node) { *n = node{generation: n.generation} })
}

// watchTrial is what the authorities do each second in the trial.
func (w *World) watchTrial() {
	loss := w.PathLoss()
	w.losses = append(w.losses, loss)
	last := func(n int) []float64 { return w.losses[max(len(w.losses)-n, 0):] }
	const closesAfter, opensAfter = 6, 3
	if trial.Outage > 0 || trial.Counter > 0 {
		switch {
		case !w.closed && len(w.losses) >= closesAfter && slices.Min(last(closesAfter)) == 1:
			w.closed = true
			w.Publish()
		case w.closed && slices.Max(last(opensAfter)) < 1:
			w.closed = false
			w.recoveries++
			w.Publish()
		}
	}
	if window := last(int(trial.FastLoss)); trial.FastLoss > 0 && len(window) == int(trial.FastLoss) && slices.Max(window) < 1 && !w.anyListedDown() {
		const large = 0.12
		if slices.Min(window) > w.ListedLoss+large || slices.Max(window) < w.ListedLoss-large {
			w.ListedLoss = math.Round(loss*50) / 50
			w.jumped = true
			w.Publish()
		}
	}
	if trial.Evict {
		for tier := range Tiers {
			w.evictOutliers(tier)
		}
	}
}

// evictOutliers takes out the nodes that pass under half of what their tier's middle one does, and leaves at least half.
func (w *World) evictOutliers(tier int) {
	nodes := w.nodes[tier]
	var passes []float64
	out := 0
	for i := range nodes {
		passes = append(passes, 1-w.lossAt(&nodes[i]))
		if nodes[i].unlisted || nodes[i].charged {
			out++
		}
	}
	median := slices.Sorted(slices.Values(passes))[len(passes)/2]
	for i := range nodes {
		n := &nodes[i]
		switch bad := passes[i] < median/2; {
		case bad && !n.charged && 2*(out+1) <= len(nodes):
			out++
			n.charged = true
			w.After(w.Uniform(10*time.Second, 25*time.Second), func() {
				n.unlisted = true
				n.generation++
				w.Publish()
			})
		case !bad && n.charged && n.unlisted:
			n.charged = false
			w.After(10*time.Second, func() {
				n.unlisted = false
				w.Publish()
			})
		}
	}
}
