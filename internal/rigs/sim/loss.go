package sim

import (
	"cmp"
	"math"
	"time"

	"example.org/wick/internal/protocol/supply"
)

// Degrade has some nodes of a tier drop a share of their packets for a while. They keep their links and their keys.
func (w *World) Degrade(tier int, places []int, loss float64, outage time.Duration) {
	set := func(loss float64) {
		for _, place := range places {
			w.nodes[tier][place].degraded = loss
		}
	}
	set(loss)
	w.After(outage, func() { set(0) })
}

func (w *World) lossAt(n *node) float64 { return cmp.Or(n.degraded, w.Loss) }

// passing returns the chance that a packet gets through a tier, on a node that the view lists.
func (w *World) passing(tier int) float64 {
	listed := w.View.nodes[tier]
	sum := 0.0
	for _, ref := range listed {
		if n := w.node(ref); !n.down {
			sum += 1 - w.lossAt(n)
		}
	}
	return sum / float64(max(len(listed), 1))
}

// PathLoss returns the share of packets that are now lost on paths drawn from the view.
func (w *World) PathLoss() float64 {
	return 1 - w.passing(0)*w.passing(1)*w.passing(2)*w.passing(GatewayTier)
}

// MeasureLoss has the view's loss follow the real one from now on, as package authority's mean of its probes does, without
// their noise. The authorities have been up for so long.
func (w *World) MeasureLoss(up time.Duration) {
	const (
		step        = 0.02
		gap         = time.Minute
		fewest      = 1000
		most        = 6000
		leastSurvey = 10
	)
	survey := float64(max(2*w.Relays, leastSurvey)) // probes a second
	samples := min(survey*up.Seconds(), most)
	mean := w.PathLoss()
	var changed time.Time
	var tick func()
	tick = func() {
		w.After(time.Second, tick)
		loss := w.PathLoss()
		if loss == 1 || w.anyListedDown() { // a probe that met a silent node is no sample
			return
		}
		samples = min(samples+survey, most)
		mean += (loss - mean) * survey / samples
		if samples >= fewest && w.Now.Sub(changed) >= gap && math.Abs(mean-w.ListedLoss) > 2*step {
			w.ListedLoss = math.Round(mean/step) * step
			changed = w.Now
			w.Publish()
		}
	}
	tick()
}

// WatchForOutages has the view say from now on when no path works, about as soon as package authority does.
func (w *World) WatchForOutages() {
	const (
		beginsAfter = 5 // seconds
		endsAfter   = 2
	)
	contrary := 0
	var tick func()
	tick = func() {
		w.After(time.Second, tick)
		contrary++
		if w.Outage == (w.PathLoss() == 1 && supply.Passable(w.View)) {
			contrary = 0
		}
		if contrary == beginsAfter || contrary == endsAfter && w.Outage {
			contrary = 0
			w.Outage = !w.Outage
			w.Publish()
		}
	}
	tick()
}

func (w *World) anyListedDown() bool {
	for _, listed := range w.View.nodes {
		for _, ref := range listed {
			if w.node(ref).down {
				return true
			}
		}
	}
	return false
}
