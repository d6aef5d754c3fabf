package supply

import "example.org/wick/sphinx"

// Signals are what a view says in the trial, beyond a [Network].
type Signals interface {
	// Awaits reports that a relay is out of the view, and may yet come back with the same keys.
	Awaits(sphinx.Ref) bool
	// Outage reports that none of the authorities' probes return.
	Outage() bool
	// Recoveries counts the outages that have ended.
	Recoveries() int
}

// Awaits is the view's.
func Awaits(net Network, ref sphinx.Ref) bool {
	s, ok := net.(Signals)
	return ok && s.Awaits(ref)
}

// Outage is the view's.
func Outage(net Network) bool {
	s, ok := net.(Signals)
	return ok && s.Outage()
}

// Recoveries is the view's.
func Recoveries(net Network) int {
	if s, ok := net.(Signals); ok {
		return s.Recoveries()
	}
	return 0
}

// An away is a relay of the second or third layer that may come back, and that the blocks below a number may pass.
type away struct {
	ref   sphinx.Ref
	layer int
	below Number
}

// followAway notes the relays that have left between two views, and drops those that are back or have ended.
func (s *Stock) followAway(then, now Network, next Number) {
	for layer := 1; layer < Layers; layer++ {
		for _, ref := range then.Nodes(layer) {
			if Awaits(now, ref) {
				s.away = append(s.away, away{ref, layer, next})
			}
		}
	}
	var ended []away
	kept := s.away[:0]
	for _, a := range s.away {
		switch {
		case Awaits(now, a.ref):
			kept = append(kept, a)
		case !now.Accepts(a.ref) && !s.basis.Accepts(a.ref): // or Stock.since counts it
			ended = append(ended, a)
		}
	}
	s.away = kept
	for i := range s.blocks {
		s.blocks[i].relays *= float32(awayChance(ended, s.blocks[i].number, now))
	}
}

func awayChance(all []away, n Number, net Network) float64 {
	if len(all) == 0 {
		return 1
	}
	var absent [Layers]int
	for _, a := range all {
		if n < a.below {
			absent[a.layer]++
		}
	}
	chance := 1.0
	for layer := 1; layer < Layers; layer++ {
		if working := len(net.Nodes(layer)); absent[layer] > 0 {
			chance *= float64(working) / float64(working+absent[layer])
		}
	}
	return chance
}

// standing is surviving, but counts the relays that may come back.
func standing(then, now Network, tier int) float64 {
	nodes := then.Nodes(tier)
	alive := 0
	for _, ref := range nodes {
		if now.Accepts(ref) || Awaits(now, ref) {
			alive++
		}
	}
	if alive == len(nodes) {
		return 1
	}
	return float64(alive) / float64(len(nodes))
}

// SavedWorth returns the worth of the blocks that a next owner would have.
func (s *Stock) SavedWorth() (worth float64) {
	for i := range s.blocks {
		if b := &s.blocks[i]; b.placed {
			worth += s.worth(b)
		}
	}
	return worth
}
