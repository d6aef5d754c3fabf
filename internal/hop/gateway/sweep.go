package gateway

// Each edition of the directory goes to every link, which for a million sessions is two million writes within two seconds.
// A dozer has no use for most of them. So on a network that dozes, a link that has been silent is told at a random moment
// within DozerNotice, of all the news by then, or as soon as it sends a packet. Those moments do not depend on the gateway.

import (
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/hop/agent"
	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
)

// A new directory goes to sweepBatch sources a tick, or about 10,000 a second. A faster burst
// can overflow the machine's own queue, and every link that loses its part stalls until TCP repeats it.
const sweepBatch = 192

// A sweep brings links up to the newest edition.
type sweep struct {
	clock    *agent.Clock
	greeted  map[*source]bool // and not padded
	edition  *agent.Edition
	follower *directory.Follower // of the editions
	unswept  []*source
	dozers   []*source // that are yet to be told; the soonest first
}

// advance brings some more links up to e.
func (w *sweep) advance(now time.Time, e *agent.Edition) {
	if len(w.unswept) == 0 && e != w.edition {
		w.begin(now, e)
	}
	tell := func(list *[]*source, count int) {
		batch := (*list)[:min(count, sweepBatch)]
		for _, s := range batch {
			s.tellAt = time.Time{}
			s.update(e)
		}
		clear(batch)
		*list = (*list)[len(batch):]
	}
	tell(&w.unswept, len(w.unswept))
	due, _ := slices.BinarySearchFunc(w.dozers, now, func(s *source, now time.Time) int { return s.tellAt.Compare(now) })
	tell(&w.dozers, due)
}

func (w *sweep) begin(now time.Time, e *agent.Edition) {
	w.edition = e
	mayWait := e != nil && w.follower.Network().QuietSlot > 0 && w.isMild(now, e)
	w.dozers = nil
	for s := range w.greeted {
		if !mayWait || now.Sub(s.sentAt) < hoplimits.DozesAfter {
			w.unswept = append(w.unswept, s)
			continue
		}
		if s.tellAt.IsZero() {
			s.tellAt = now.Add(time.Duration(mixnet.Rand.Int64N(int64(hoplimits.DozerNotice))))
		}
		w.dozers = append(w.dozers, s)
	}
	slices.SortFunc(w.dozers, func(a, b *source) int { return a.tellAt.Compare(b.tellAt) })
}

// isMild takes in the next edition, and reports whether a dozer can do without it for a while. It cannot if half of
// a tier has come or gone, since its stock may then be dead, or if a charter has changed, which may revoke a key.
func (w *sweep) isMild(now time.Time, e *agent.Edition) bool {
	was := w.follower.View()
	w.follower.Add(w.clock.At(now), e.Bulletin)
	is := w.follower.View()
	return was != nil && was.Outage() == is.Outage() && maps.Equal(was.Charters(), is.Charters()) && mostlyIn(was, is) && mostlyIn(is, was)
}

// mostlyIn reports whether other accepts more than half of each of v's tiers of relays and gateways.
func mostlyIn(v, other *directory.View) bool {
	for tier := range directory.IntakeTier {
		nodes := v.Nodes(tier)
		if gone := slices.DeleteFunc(slices.Clone(nodes), other.Accepts); 2*len(gone) >= len(nodes) {
			return false
		}
	}
	return true
}
