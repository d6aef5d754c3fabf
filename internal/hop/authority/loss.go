package authority

import (
	"math"
	"time"

	"example.org/wick/internal/network/directory"
)

const (
	// The published loss moves in steps, and seldom, because each move wakes every source.
	lossStep = 0.02
	lossGap  = time.Minute
	// maxLoss keeps what sources spend on redundancy finite.
	maxLoss = 0.9

	// The mean is over about lossSamples probes: a minute's worth for 50 relays a layer.
	lossSamples = 6000
	// Fewer than minSamples say too little to be worth a move.
	minSamples = 1000
	// recentSamples is few, so that assessments soon allow for a worse network.
	recentSamples = 100
)

// A lossMeter turns the fates of probes into the loss that an authority signs.
type lossMeter struct {
	recent    float64 // the share of the last few probes that survived
	mean      float64 // and of many
	samples   float64
	published float64
	changed   time.Time
	strained  bool // see strain.go
}

func newLossMeter() lossMeter { return lossMeter{recent: 0.5, published: directory.UnknownLoss} }

// adopt lets an authority that has just started agree with the others.
func (m *lossMeter) adopt(loss float64) {
	if m.samples < minSamples {
		m.published = loss
	}
}

func share(survived bool) float64 {
	if survived {
		return 1
	}
	return 0
}

// note takes the fate of any probe. Those sent after suspects make recent err
// on the low side, which is the side of mercy.
func (m *lossMeter) note(survived bool) {
	m.recent = max(m.recent+(share(survived)-m.recent)/recentSamples, 1-maxLoss)
}

// add takes the fate of a probe whose path was drawn as a source would draw it.
func (m *lossMeter) add(now time.Time, survived bool) {
	if m.strained {
		return
	}
	m.samples = min(m.samples+1, lossSamples)
	m.mean += (share(survived) - m.mean) / m.samples
	if m.samples < minSamples || now.Sub(m.changed) < lossGap {
		return
	}
	// A probe crosses its gateway twice, and so five nodes to a packet's four.
	loss := min(1-math.Pow(m.mean, 4.0/5), maxLoss)
	// To pass the edge of a step is not enough. Too low a figure costs waiting,
	// too high a one only packets, so it goes up more readily than down.
	noise := 0.5 / math.Sqrt(m.samples) // the standard error, at most
	if loss > m.published+lossStep/2+2*noise || loss < m.published-lossStep/2-4*noise {
		m.published = math.Round(loss/lossStep) * lossStep
		m.changed = now
	}
}
