package session

import (
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/protocol/supply"
)

const (
	// recallFor is long enough for a quiet source to name its dead blocks, and for the intake to save that.
	recallFor = 3 * time.Minute
	// Of the views that end within recallEvery, only the first is kept.
	recallEvery = 10 * time.Second
	// After a loss that leaves less than leastSurvival of the paths, sources replace their stocks at once.
	leastSurvival = 0.15
)

// RecentViews are those that an intake node has had in the last minutes. A bequest does not say when its blocks were
// made, and the fault that took their owner may have taken their relays too. So the next owner assumes the worst.
//
// The zero value is ready, and it is safe for concurrent use.
type RecentViews struct {
	mu      sync.Mutex
	present supply.Network
	past    []pastView // the oldest first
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
	v.present = net
	v.past = slices.DeleteFunc(v.past, func(p pastView) bool { return supply.Survival(p.net, net) < leastSurvival })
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
