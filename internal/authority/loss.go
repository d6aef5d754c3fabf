package authority

import (
	"math"
	"time"

	"example.org/wick/internal/directory"
)

const (
	// The published loss moves in steps, and seldom, because each move wakes every source.
	lossStep = 0.05
	lossGap  = 30 * time.Second
	// maxLoss keeps what sources spend on redundancy finite.
	maxLoss = 0.9

	// The mean is over about lossSamples probes: a minute's worth for 50 relays a layer.
	lossSamples = 6000
	// recentSamples is few, so that verdicts soon allow for a worse network.
	recentSamples = 100
)

// A lossMeter turns the fates of probes into the loss that an authority signs.
type lossMeter struct {
	recent    float64 // the share of the last few probes that survived
	mean      float64 // and of many
	samples   float64
	published float64
	changed   time.Time
}

func newLossMeter() lossMeter { return lossMeter{recent: 0.5, published: directory.UnknownLoss} }

// adopt lets an authority that has just started agree with the others.
func (m *lossMeter) adopt(loss float64) {
	if m.samples < recentSamples {
		m.published = loss
	}
}

func (m *lossMeter) add(now time.Time, survived bool) {
	var x float64
	if survived {
		x = 1
	}
	m.samples = min(m.samples+1, lossSamples)
	m.mean += (x - m.mean) / m.samples
	m.recent = max(m.recent+(x-m.recent)/recentSamples, 1-maxLoss)
	if m.samples < recentSamples || now.Sub(m.changed) < lossGap {
		return
	}
	// A probe crosses its gateway twice, and so five nodes to a packet's four.
	loss := min(1-math.Pow(m.mean, 4.0/5), maxLoss)
	// The margin is at least two standard errors past the edge of the step.
	if math.Abs(loss-m.published) > lossStep/2+1/math.Sqrt(m.samples) {
		m.published, m.changed = math.Round(loss/lossStep)*lossStep, now
	}
}
