package attack

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

var layersAttack = Attack{
	Name: "layers", Title: "a watcher of all links follows replies through the layers",
	Stage: virtualStage, Run: runLayers,
}

const (
	// The replies that are followed leave in the middle of a longer stretch, so that relays are full.
	followFrom = settled + 15
	followTail = 10.0

	burstsPerSession = 100.0 / 40000 // a second, each way
	relayCrowd       = 2.5           // what a relay's loops keep it at, as in package relay
	nobody           = -1
)

// A traffic is every packet of a stretch of time.
type traffic struct {
	trips    []trip
	to       []int             // for each trip, the source whose link it comes out on, or nobody
	volleys  [][]int           // the trips of one message's copies
	arrivals map[int][]float64 // when each source's replies left the last layer, in order
	events   [layers][layerWidth][]passage
}

// A passage is a packet entering or leaving a relay.
type passage struct {
	at      float64
	trip    int32
	leaving int32 // how many packets the relay held as this one left, or zero as it enters
}

func runLayers(ctx context.Context, s Setting) (findings []Finding, err error) {
	record := func(sessions int, t terms) *traffic {
		tr, e := recordTraffic(ctx, s, sessions, t)
		err = cmp.Or(err, e)
		return tr
	}
	var spent []trip
	crowds := []int{400, 40000}
	mostNamed := 0.05
	if s.Short {
		crowds = []int{400}
		mostNamed = 0.75
	}
	for _, sessions := range crowds {
		add := func(what string, bits, named float64) {
			what = fmt.Sprintf("%d sessions, %s: ", sessions, what)
			findings = append(findings,
				Finding{What: what + "entropy left (less is worse)", Unit: "bits", Chance: math.Log2(float64(sessions)), Success: bits},
				Finding{What: what + "names the source", Unit: "share", Chance: 1 / float64(sessions), Success: named})
		}
		five := record(sessions, terms{copies: 5})
		bits, named := five.followOne()
		add("one packet", bits, named)
		if sessions == slices.Max(crowds) {
			_, control := record(sessions, terms{copies: 5, bias: noHolds}).followOne()
			findings[len(findings)-1] = findings[len(findings)-1].within(mostNamed, "holds", control)
		}
		if !s.Short {
			bits, named = record(sessions, terms{copies: 2}).followCopies(2)
			add("two blocks a reply", bits, named)
		}
		bits, named = five.followCopies(5)
		add("five blocks a reply", bits, named)
		spent = five.trips
	}

	// An honest draw passes either limit less than once in a million runs.
	skewed := record(400, terms{bias: favourSome}).trips
	return append(findings,
		Finding{What: "spent blocks: their holds' distance from exponential", Unit: "KS x root n", Chance: 0.87, Success: holdDistance(spent)}.
			within(2.7, "independent holds", holdDistance(skewed)),
		Finding{What: "spent blocks: their relays' distance from uniform", Unit: "chi-square/df", Chance: 1, Success: relayDistance(spent)}.
			within(1.7, "uniform paths", relayDistance(skewed)),
		Finding{What: "spent blocks: their mean hold", Unit: "s", Chance: meanHold, Success: mean(spentHolds(spent))},
	), err
}

func noHolds(path *sphinx.Path) {
	for i := range layers {
		path[i].Hold = time.Millisecond
	}
}

// favourSome is a source that is tempted by fast paths and by familiar relays.
func favourSome(path *sphinx.Path) {
	path[0].Hold = min(path[0].Hold, path[1].Hold)
	path[1].Ref.Node &^= 1
}

// recordTraffic runs a crowd that chats as newsday's does, and adds the relays' loops.
func recordTraffic(ctx context.Context, s Setting, sessions int, t terms) (*traffic, error) {
	end := followFrom + followTail + max(10, float64(s.size(150, 700))/burstsPerSession/float64(sessions))
	var total float64
	weight := func(rank int) float64 { return math.Pow(float64(rank+1), -0.6) }
	for rank := range sessions {
		total += weight(rank)
	}
	type share struct {
		trips   []trip
		volleys map[float64][]int
	}
	shares, err := crowd(ctx, s.Seed, sessions, t, func(rank int, w *world) share {
		bursts := burstsPerSession * float64(sessions) * weight(rank) / total
		w.converse(stream.Source, bursts, end)
		written := w.converse(stream.Intake, bursts, end)
		own := share{volleys: map[float64][]int{}}
		w.watchLayers(func(t trip) {
			if t.reply && w.now() > followFrom && w.now() < end-followTail && slices.Contains(written, w.now()) {
				own.volleys[w.now()] = append(own.volleys[w.now()], len(own.trips))
			}
			own.trips = append(own.trips, t)
		})
		w.runUntil(end)
		return own
	})
	tr := new(traffic)
	rng := rand.New(rand.NewPCG(s.Seed, 0))
	for source, own := range shares {
		for _, volley := range own.volleys {
			for i := range volley {
				volley[i] += len(tr.trips)
			}
			tr.volleys = append(tr.volleys, volley)
		}
		for _, t := range own.trips {
			to := nobody
			if t.reply && t.arrives {
				to = source
			}
			tr.trips = append(tr.trips, t)
			tr.to = append(tr.to, to)
		}
	}
	slices.SortFunc(tr.volleys, slices.Compare)
	rng.Shuffle(len(tr.volleys), func(i, j int) { tr.volleys[i], tr.volleys[j] = tr.volleys[j], tr.volleys[i] })
	loops := sim.New(network, rng, nil)
	loops.Bias = t.bias
	tr.addLoops(loops, end)
	tr.index()
	return tr, err
}

// addLoops tops the middle layer up to relayCrowd, with packets that cross every layer.
func (tr *traffic) addLoops(w *sim.World, end float64) {
	rate := layerWidth*relayCrowd/meanHold/math.Pow(1-hopLoss, 2) - float64(len(tr.trips))/(end-settled)
	for at := settled; rate > 0 && at < end; at += w.Rand.ExpFloat64() / rate {
		loop := sim.Trip{Path: w.DrawPath()}
		w.Travel(&loop)
		tr.trips = append(tr.trips, trace(at, loop))
		tr.to = append(tr.to, nobody)
	}
}

func (tr *traffic) index() {
	tr.arrivals = map[int][]float64{}
	for i, t := range tr.trips {
		if source := tr.to[i]; source != nobody {
			tr.arrivals[source] = append(tr.arrivals[source], t.out[layers-1])
		}
		for layer := range t.hops {
			events := &tr.events[layer][sim.Place(t.path[layer].Ref)]
			*events = append(*events, passage{t.in[layer], int32(i), 0}, passage{t.out[layer], int32(i), 1})
		}
	}
	for _, times := range tr.arrivals {
		slices.Sort(times)
	}
	for layer := range tr.events {
		for _, events := range tr.events[layer] {
			slices.SortStableFunc(events, func(a, b passage) int { return cmp.Compare(a.at, b.at) })
			held := int32(0)
			for i := range events {
				if events[i].leaving == 0 {
					held++
				} else {
					events[i].leaving = held
					held--
				}
			}
		}
	}
}

// spentHops returns the relays' hops of every block that was spent, whether or not its reply got there.
func spentHops(trips []trip) (hops []sphinx.Hop) {
	for _, t := range trips {
		if t.reply {
			hops = append(hops, t.path[:layers]...)
		}
	}
	return hops
}

func spentHolds(trips []trip) (holds []float64) {
	for _, hop := range spentHops(trips) {
		holds = append(holds, hop.Hold.Seconds())
	}
	return holds
}

// holdDistance is the Kolmogorov-Smirnov statistic of the replies' holds, times the root of their number.
func holdDistance(trips []trip) (distance float64) {
	holds := slices.Sorted(slices.Values(spentHolds(trips)))
	n := float64(len(holds))
	for i, hold := range holds {
		distance = max(distance, math.Abs((float64(i)+0.5)/n-(1-math.Exp(-hold/meanHold)))+0.5/n)
	}
	return distance * math.Sqrt(n)
}

// relayDistance is the chi-square of the replies' relays, over its degrees of freedom.
func relayDistance(trips []trip) (chiSquare float64) {
	var uses [layers * layerWidth]float64
	for i, hop := range spentHops(trips) {
		uses[i%layers*layerWidth+sim.Place(hop.Ref)]++
	}
	expected := mean(uses[:])
	for _, n := range uses {
		chiSquare += (n - expected) * (n - expected) / expected
	}
	return chiSquare / (layers * (layerWidth - 1))
}
