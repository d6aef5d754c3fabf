package supply

// A block dies with any of its relays, but not with its gateway. When that comes back, with new keys,
// the source hands it the stubs of the blocks that end there, and their replies are delivered as
// before. So both ends count a gateway as absent, and not as dead.
//
// This file goes by the views, and is not told which gateways are the source's own. So every source
// does the same, unless it would otherwise have no working block.

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/sphinx"
)

const (
	// gatewaysLost is the share of all gateways that must be absent before quiet sources renew their stocks.
	gatewaysLost = 0.1
	// gatewaySpread is the time over which they then do.
	gatewaySpread = time.Minute
	// stragglers is how long the other gateways are waited for, once the first is back from a general restart.
	stragglers = 5 * time.Second
)

// An absence is a gateway that has left the view, and that the blocks below a number may end at.
type absence struct {
	gateway sphinx.NodeID
	below   Number
}

type absences []absence

// follow adds the gateways that have left between two views, and drops those that are back. Only the blocks
// numbered from first up to next matter.
func (a *absences) follow(then, now Network, first, next Number) {
	for _, ref := range then.Nodes(gateways) {
		if !present(now, ref.Node) {
			*a = append(*a, absence{ref.Node, next})
		}
	}
	*a = slices.DeleteFunc(*a, func(gone absence) bool { return gone.below <= first || present(now, gone.gateway) })
}

// present reports whether a gateway is working, in whatever generation.
func present(net Network, gateway sphinx.NodeID) bool {
	_, found := slices.BinarySearchFunc(net.Nodes(gateways), gateway, func(r sphinx.Ref, id sphinx.NodeID) int {
		return cmp.Compare(r.Node, id)
	})
	return found
}

// chance returns how likely it is that block n's gateway is working, for all that the views show.
func (a absences) chance(n Number, net Network) float64 {
	absent := 0
	for _, gone := range a {
		if n < gone.below {
			absent++
		}
	}
	if absent == 0 {
		return 1
	}
	working := len(net.Nodes(gateways))
	return float64(working) / float64(working+absent)
}

// doubted returns the number below which blocks may end at an absent gateway.
func (a absences) doubted() (below Number) {
	for _, gone := range a {
		below = max(below, gone.below)
	}
	return below
}

// A renewal writes off the blocks below a number, at a time. The zero renewal does nothing.
type renewal struct {
	below Number
	at    time.Time
	total bool // most likely none of them works
}

// planRenewal decides when the gateways that are absent call for a new stock. If they come back first, none does.
func (s *Supplier) planRenewal(now time.Time) {
	earliest := now
	if s.stragglersUntil.After(now) {
		earliest = s.stragglersUntil
	}
	chance := s.absent.chance(s.stale, s.net)
	switch {
	case chance < hopeless || s.blocks.Stranded(s.stale): // most likely nothing works: replace it all now
		s.renewal = renewal{below: s.blocks.Next(), at: earliest, total: true}
	case chance > 1-gatewaysLost: // too few are absent to matter
		s.renewal = renewal{}
	case s.renewal.at.IsZero(): // every source sees the same, so each draws its own time
		s.renewal = renewal{below: s.absent.doubted(), at: s.within(earliest, gatewaySpread)}
	default:
		s.renewal.below = max(s.renewal.below, s.absent.doubted())
	}
}

// StrandedUnseen reports that the source has had to leave the gateways of its blocks, though no gateway has gone
// from the view since then, which may be nil.
func (s *Supplier) StrandedUnseen(then Network) bool {
	return then != nil && surviving(then, s.net, gateways) == 1 && s.blocks.Stranded(s.stale)
}

// AwaitStragglers says that all gateways have just restarted, so those that are still absent will soon follow.
func (s *Supplier) AwaitStragglers(now time.Time) {
	s.stragglersUntil = now.Add(stragglers)
	s.renewal = renewal{}
	s.planRenewal(now)
	s.Setback()
}

// Renew has all the blocks issued so far replaced.
func (s *Supplier) Renew() {
	s.renewal = renewal{below: s.blocks.Next(), total: true}
	s.renew()
}

// renew stops counting the renewal's blocks, since an outage may have killed them.
func (s *Supplier) renew() {
	s.stale = max(s.stale, s.renewal.below)
	if s.renewal.total {
		s.void = s.stale
		s.Setback()
	}
	s.renewal = renewal{}
}
