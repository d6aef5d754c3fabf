package session

import (
	"math"
	"math/rand/v2"
	"time"

	"example.org/wick/internal/rigs/sim"
)

// sealedReply is what the tip line's sealing adds to a reply. A packet then carries five of a burst, and not twelve.
const sealedReply = 340

// A shape is a kind of correlated loss, with the traffic that it meets. Each seed is one session.
type shape struct {
	conditions
	sessions int           // that share the traffic
	replies  float64       // bursts a second, over all sessions
	messages float64       // likewise, from the sources
	lasts    time.Duration // the traffic
	surge    surge
	sealing  int // the bytes that it adds to a message
	// strike plans the faults, and returns when the last has ended. That is after the traffic, if it does not end.
	strike func(w *world, v variation) (mended time.Duration)
}

// A surge is a burst of replies to each of many sessions.
type surge struct {
	share             float64 // of the sessions
	at, over          time.Duration
	count             int
	gap               time.Duration
	median, p99, most float64 // bytes
}

// A variation draws a shape's figures anew for each seed. The zero variation leaves them as the scenario has them.
type variation struct{ rand *rand.Rand }

// around returns a figure between a third of x and three times x.
func (v variation) around(x time.Duration) time.Duration {
	if v.rand == nil {
		return x
	}
	return time.Duration(float64(x) * math.Pow(3, 2*v.rand.Float64()-1))
}

func (v variation) between(usual, least, most float64) float64 {
	if v.rand == nil {
		return usual
	}
	return least + (most-least)*v.rand.Float64()
}

// network draws the network's size and holds, and the stock's capacity.
func (v variation) network(c conditions) conditions {
	if v.rand == nil {
		return c
	}
	c.Relays = oneOf(v.rand, 6, 9, 21, 51)
	c.Gateways = oneOf(v.rand, 6, 12)
	c.Hold = oneOf(v.rand, 200*time.Millisecond, c.Hold, c.Hold)
	c.config.Capacity = oneOf(v.rand, 32, 64, 64, 128)
	return c.losing(oneOf(v.rand, 0.02, 0.1, 0.1))
}

func shapes() map[string]shape {
	const s = time.Second
	small := shape{conditions: gentle(), sessions: 600, replies: 5, messages: 2, lasts: 120 * s}
	small.Relays = 9
	small.Gateways = 6
	small.surge = surge{0.1, 70 * s, 10 * s, 12, s / 5, 300, 1000, 2000}
	with := func(base shape, change func(*shape)) shape {
		change(&base)
		return base
	}
	full := shape{conditions: gentle(), sessions: 40000, replies: 100, messages: 100, lasts: 180 * s, sealing: sealedReply}
	full.surge = surge{0.05, 130 * s, 10 * s, 12, s / 5, 300, 1000, 2000}
	return map[string]shape{
		"calm": with(full, func(h *shape) {
			h.strike = func(w *world, _ variation) time.Duration {
				w.After(50*s, func() {
					failing := w.Rand.Perm(w.Relays)[:w.Relays/5]
					w.Crash(1, failing[:len(failing)/2], 2*s, 40*s)
					w.Crash(1, failing[len(failing)/2:], 10*s, 40*s)
				})
				return 90 * s
			}
		}),
		"site-lost": with(full, func(h *shape) {
			h.Sites = 3
			h.strike = func(w *world, v variation) time.Duration {
				return w.cutSites(130*s-v.around(5*s), 1, v.around(40*s), 0)
			}
		}),
		"after-the-flap": with(small, func(h *shape) {
			h.Sites = 3
			h.lasts = 85 * s
			h.surge = surge{0.5, 66 * s, 15 * s, 1, s / 5, 300, 1000, 2000}
			h.strike = func(w *world, v variation) time.Duration { return w.cutSites(5*s, 4, v.around(8*s), v.around(7*s)) }
		}),
		"flapping-site": with(small, func(h *shape) {
			h.Sites = 3
			h.surge = surge{}
			h.strike = func(w *world, v variation) time.Duration { return w.cutSites(15*s, 6, v.around(8*s), v.around(7*s)) }
		}),
		"unseen-gateway-outage": with(small, func(h *shape) {
			h.lasts = 110 * s
			h.surge = surge{0.1, 25 * s, 10 * s, 6, s / 2, 1500, 8000, 8000}
			h.strike = func(w *world, v variation) time.Duration {
				at := v.around(20 * s)
				outage := v.around(70 * s)
				w.After(at, func() { w.Degrade(sim.GatewayTier, w.Rand.Perm(w.Gateways), 1, outage) })
				return at + outage
			}
		}),
		"lossy-relays": with(small, func(h *shape) {
			h.strike = func(w *world, v variation) time.Duration {
				lossy := int(v.between(0.34, 0.17, 0.4) * float64(w.Relays))
				loss := v.between(0.7, 0.4, 0.8)
				w.After(15*s, func() {
					for layer := range sim.GatewayTier {
						w.Degrade(layer, w.Rand.Perm(w.Relays)[:lossy], loss, 100*s)
					}
				})
				return 115 * s
			}
		}),
		"loss-step": with(small, func(h *shape) {
			h.strike = func(w *world, v variation) time.Duration {
				loss := v.between(0.3, 0.2, 0.35)
				w.After(15*s, func() {
					for tier := range sim.Tiers {
						w.Degrade(tier, w.Rand.Perm(w.Width(tier)), loss, 100*s)
					}
				})
				return 115 * s
			}
		}),
		"site-and-authority": with(small, func(h *shape) {
			h.strike = func(w *world, v variation) time.Duration {
				dead := v.between(0.34, 0.17, 0.4)
				w.After(10*s, func() { w.Freeze(24 * time.Hour) })
				w.After(20*s, func() { w.killUnseen(dead) })
				return 24 * time.Hour
			}
		}),
	}
}

// cutSites cuts off a site that is drawn each time, so many times, and returns when the last is back. If the session's
// owner is there, another node takes the session over, and hands it back some seconds after the cut. No view shows that.
func (w *world) cutSites(from time.Duration, cuts int, cut, between time.Duration) (mended time.Duration) {
	const (
		noticed = 2500 * time.Millisecond
		relists = 1200 * time.Millisecond
	)
	home := w.Rand.IntN(w.Sites)
	for i := range time.Duration(cuts) {
		w.After(from+i*(cut+between), func() {
			site := w.Rand.IntN(w.Sites)
			if site == home {
				w.crashIntake(noticed / 2)
				w.After(cut+w.Uniform(relists, 8*time.Second), w.handOver)
			}
			w.After(noticed, func() { w.NodeRuns++ })
			w.CrashSite(site, noticed, cut+relists)
		})
	}
	return from + time.Duration(cuts)*(cut+between) - between
}

// handOver moves the session to another node of its cell.
func (w *world) handOver() {
	const (
		saving  = 25 * time.Millisecond
		loading = 100 * time.Millisecond
	)
	if w.intake != nil {
		w.intake.SaveSupply()
		w.flushIntake()
	}
	w.After(saving, func() { w.crashIntake(loading) })
}

// killUnseen kills a share of each tier, while the view stands still. A source's link to a dead gateway breaks, but
// it keeps one: its gateways are in different sites.
func (w *world) killUnseen(share float64) {
	for tier := range sim.Tiers {
		dead := w.Rand.Perm(w.Width(tier))[:int(share*float64(w.Width(tier)))]
		if tier == sim.GatewayTier {
			site := w.Rand.IntN(3)
			for i := range dead {
				dead[i] = (site + 3*i) % w.Gateways
			}
		}
		w.Crash(tier, dead, 24*time.Hour, 48*time.Hour)
	}
	for i, own := range w.Own {
		w.Own[i].Unlinked = w.Down(w.View.Nodes(sim.GatewayTier)[own.Place])
	}
	w.TellSource()
}
