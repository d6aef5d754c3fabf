package attack

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

// This file is what the attackers know of the simulated network, which is newsday's, and what they
// can see of it. Times on the virtual clock are in seconds.

const (
	layers       = 3
	gatewayTier  = layers
	gatewayCount = 12
	layerWidth   = 50
	meanHold     = 0.45
	hopLoss      = 0.1

	// linkDelay is the mean of each of the five links from end to end.
	linkDelay = float64(sim.LeastOnLinks+sim.MostOnLinks) / 2 / 5 / float64(time.Second)

	// These two are as in package gateway.
	padInterval  = 0.25
	longestQueue = 8

	// pullLag is from a constant source's slot to the answer to its pull: a link, there and back.
	pullLag = 2 * linkDelay
)

var network = func() sim.Conditions {
	c := sim.Conditions{Relays: layerWidth, Gateways: gatewayCount, Hold: duration(meanHold), KeyLifetime: time.Hour}
	c.SetLoss(hopLoss)
	return c
}()

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// A trip is one packet's way through the layers.
type trip struct {
	path    sphinx.Path
	reply   bool
	hops    int             // the relays that it entered
	in, out [layers]float64 // when it entered and left each
	arrives bool
}

// trace returns the times of a packet that sets out at that time.
func trace(at float64, s sim.Trip) trip {
	t := trip{path: s.Path, reply: s.Reply, hops: min(s.Passed, layers), arrives: s.Arrives()}
	link := linkDelay
	if t.arrives {
		link = s.OnLinks.Seconds() / 5
	}
	at += link
	for hop := range t.hops {
		t.in[hop] = at + link
		at = t.in[hop] + s.Path[hop].Hold.Seconds()
		t.out[hop] = at
	}
	return t
}

// watchLayers shows every packet that gets as far as the layers.
func (w *world) watchLayers(see func(trip)) {
	w.OnTrip = func(s sim.Trip) {
		if !s.Reply && s.Passed == 0 {
			return
		}
		t := trace(w.now(), s)
		if !s.Reply {
			t.hops = s.Passed - 1 // the first hop that it passed was its gateway
		}
		see(t)
	}
}

// A mint follows the blocks of a [sim.Mint], by their numbers.
type mint struct {
	*sim.Mint
	fates   []fate
	bias    func(*sphinx.Path) // for controls
	onBlock func()
}

type fate struct {
	spent, delivered bool
	firedAt          float64
}

func (m *mint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	specs = slices.Clone(specs)
	for i := range specs {
		if m.bias != nil {
			m.bias(&specs[i].Path)
		}
		m.fates = append(m.fates, fate{})
		if m.onBlock != nil {
			m.onBlock()
		}
	}
	return m.Mint.NewBlocks(specs)
}

// transitDensity is the density of the time from one end to the other: three holds and five links.
func transitDensity(t float64) float64 {
	const early = linkDelay / 3 // links can be quicker than their mean
	x := max(t-5*linkDelay+early, 0) / meanHold
	return x * x * math.Exp(-x) / (2 * meanHold)
}

// longestTransit is passed by one packet in 5,000.
const longestTransit = 13 * meanHold
