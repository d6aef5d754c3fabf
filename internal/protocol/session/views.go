package session

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

const (
	// recallFor is long enough for a quiet source to name its dead blocks, and for the intake to save that.
	recallFor = 3 * time.Minute
	// Of the views that end within recallEvery, only the first is kept.
	recallEvery = 10 * time.Second
	// After a loss that leaves less than leastSurvival of the paths, sources replace their stocks at once.
	leastSurvival = 0.15
	// relinkWithin of its gateways' return, a source has both links again. It makes one first.
	relinkWithin = 10 * time.Second
)

// RecentViews are those that an intake node has had in the last minutes. A bequest does not say when its blocks were
// made, and the fault that took their owner may have taken their relays too. So the next owner assumes the worst.
// They also show when most gateways have only just come back.
//
// The zero value is ready, and it is safe for concurrent use.
type RecentViews struct {
	mu      sync.Mutex
	present supply.Network
	past    []pastView // the oldest first

	joined   map[sphinx.NodeID]time.Time // when each gateway's generation was first listed; zero if in the first view
	relinked time.Time                   // when most sources will have both their links
}

type pastView struct {
	net   supply.Network
	ended time.Time
}

// Add takes a new view.
func (v *RecentViews) Add(now time.Time, net supply.Network) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forget(now)
	if v.present != nil && (len(v.past) == 0 || now.Sub(v.past[len(v.past)-1].ended) >= recallEvery) {
		v.past = append(v.past, pastView{v.present, now})
	}
	v.followGateways(now, net)
	v.present = net
	v.past = slices.DeleteFunc(v.past, func(p pastView) bool { return supply.Survival(p.net, net) < leastSurvival })
}

func (v *RecentViews) followGateways(now time.Time, net supply.Network) {
	if v.present == nil {
		return
	}
	joined := map[sphinx.NodeID]time.Time{}
	for _, ref := range net.Nodes(supply.Layers) {
		joined[ref.Node] = now
	}
	for _, ref := range v.present.Nodes(supply.Layers) {
		if net.Accepts(ref) {
			joined[ref.Node] = v.joined[ref.Node]
		}
	}
	v.joined = joined
	if times := slices.SortedFunc(maps.Values(joined), time.Time.Compare); len(times) > 0 {
		v.relinked = times[(len(times)-1)/2].Add(relinkWithin)
	}
}

// reach returns the share of a source's blocks that end at a gateway to which it is likely to be linked.
func (v *RecentViews) reach(now time.Time) float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Before(v.relinked) {
		return 0.5
	}
	return 1
}

func (v *RecentViews) forget(now time.Time) {
	v.past = slices.DeleteFunc(v.past, func(p pastView) bool { return now.Sub(p.ended) > recallFor })
}

// oldest returns the earliest view that inherited blocks may be from, or nil.
func (v *RecentViews) oldest(now time.Time) supply.Network {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forget(now)
	if len(v.past) == 0 {
		return v.present
	}
	return v.past[0].net
}
