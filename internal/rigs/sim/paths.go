package sim

import (
	"time"

	"example.org/wick/sphinx"
)

// A packet spends between these two times on all its links together.
const (
	LeastOnLinks = 100 * time.Millisecond
	MostOnLinks  = 200 * time.Millisecond
)

// A Trip is one packet's way from end to end.
type Trip struct {
	Path         sphinx.Path
	Reply, Cover bool
	Passed       int           // how many hops let it through before one did not
	OnLinks      time.Duration // if it arrives
	Transit      time.Duration // likewise: its links, holds and queues
}

// Arrives reports whether the packet comes out at the end.
func (t *Trip) Arrives() bool { return t.Passed == Tiers }

// DrawPath draws the relays and holds of a forward path, as the source's port would.
func (w *World) DrawPath() (path sphinx.Path) {
	for tier := range GatewayTier {
		nodes := w.View.nodes[tier]
		path[tier] = sphinx.Hop{Ref: nodes[w.Rand.IntN(len(nodes))], Hold: w.Exponential(w.Hold)}
	}
	if w.Bias != nil {
		w.Bias(&path)
	}
	return path
}

// Travel draws what becomes of a packet on its path.
func (w *World) Travel(t *Trip) {
	for tier, hop := range t.Path {
		n := w.node(hop.Ref)
		keyLost := tier != GatewayTier && n.generation != generation(hop.Ref) // a gateway has stubs for that
		if n.down || keyLost || w.View.expired(hop.Ref) || w.Rand.Float64() < w.lossAt(n) {
			return
		}
		t.Passed++
		t.Transit += hop.Hold
	}
	t.OnLinks = w.Uniform(LeastOnLinks, MostOnLinks)
	t.Transit += t.OnLinks + w.Queue
	if w.Rand.Float64() < w.Dawdle {
		t.Transit += w.Uniform(0, 50*time.Second)
	}
}

// Loop draws what becomes of a packet that the intake sends to itself, through the relays alone.
func (w *World) Loop() (transit time.Duration, arrives bool) {
	transit = w.Uniform(LeastOnLinks, MostOnLinks) + w.Queue
	for tier := range GatewayTier {
		nodes := w.View.nodes[tier]
		ref := nodes[w.Rand.IntN(len(nodes))]
		if n := w.node(ref); n.down || n.generation != generation(ref) || w.Rand.Float64() < w.lossAt(n) {
			return 0, false
		}
		transit += w.Exponential(w.Hold)
	}
	return transit, true
}

// carry calls arrive as often as a packet comes out at the end.
func (w *World) carry(t Trip, arrive func(duplicate bool)) {
	if w.Filter != nil && !w.Filter(t.Reply) {
		return
	}
	w.Travel(&t)
	if w.OnTrip != nil {
		w.OnTrip(t)
	}
	if !t.Arrives() {
		return
	}
	if at := w.Now.Add(t.Transit); at.After(w.Landing) {
		w.Landing = at
	}
	w.After(t.Transit, func() { arrive(false) })
	if w.Rand.Float64() < w.Duplicate {
		w.After(t.Transit+w.Uniform(0, 20*time.Second), func() { arrive(true) })
	}
}

// Fire sends a reply on the block with that number. Nothing here stops a block from being used twice.
func (w *World) Fire(block int, message []byte) {
	spec := w.Mint.Specs[block]
	deliver := func() { w.deliver(spec, message) }
	w.carry(Trip{Path: spec.Path, Reply: true}, func(bool) {
		const parkFor = 5 * time.Second // as in package gateway
		switch gateway := spec.Path[GatewayTier].Ref; {
		case w.node(gateway).generation != generation(gateway):
			w.redeem(spec, parkFor, deliver)
		case w.AtGateway != nil:
			w.AtGateway(block, deliver)
		default:
			deliver()
		}
	})
}

// squeeze takes a forward packet through the bottleneck, to the intake.
func (w *World) squeeze(message []byte, duplicate bool) {
	wait, taken := w.Bottleneck.Pass(w.Now)
	switch {
	case !taken || message == nil:
	case wait == 0:
		w.intake.Reach(message, duplicate)
	default:
		w.After(wait, func() { w.intake.Reach(message, duplicate) })
	}
}

// A Link passes so many packets a second, in order. Several worlds may share one. A nil Link has no limit.
type Link struct {
	Rate   float64
	Depth  time.Duration // of its queue
	free   time.Time
	queued []queued // kept only for an uplink
}

// queued is when a packet entered a link, and when it leaves.
type queued struct{ in, out time.Time }

// Backlog returns how long the link needs for the packets that it has.
func (l *Link) Backlog(now time.Time) time.Duration { return max(l.free.Sub(now), 0) }

// Pass returns how long a packet that comes now waits, and false if the queue is full.
func (l *Link) Pass(now time.Time) (time.Duration, bool) {
	if l == nil {
		return 0, true
	}
	if l.Backlog(now) > l.Depth {
		return 0, false
	}
	wait := l.Backlog(now) + time.Duration(float64(time.Second)/l.Rate)
	l.free = now.Add(wait)
	return wait, true
}

// lag returns what a port's echoes would show: the age of the oldest packet not known to be through.
func (l *Link) lag(now time.Time) time.Duration {
	const echo = 60 * time.Millisecond
	if l == nil {
		return 0
	}
	for len(l.queued) > 0 && l.queued[0].out.Add(echo).Before(now) {
		l.queued = l.queued[1:]
	}
	if len(l.queued) == 0 {
		return 0
	}
	return max(now.Sub(l.queued[0].in)-echo, 0)
}
