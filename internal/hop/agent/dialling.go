package agent

import (
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// dials has, for each tier, the tiers that it may dial: the next for packets, and the gateways for gossip. An intake
// node has only the first layer, since a gateway knows where sources are (promise 6).
var dials = [...][]int{
	0:                     {1, directory.GatewayTier},
	1:                     {2, directory.GatewayTier},
	2:                     {directory.GatewayTier, directory.IntakeTier},
	directory.GatewayTier: {0, directory.GatewayTier},
	directory.IntakeTier:  {0},
}

// Endpoint returns the node's, which dials only the authorities and the tiers that its role allows.
func (a *Agent) Endpoint() link.Endpoint { return a.cfg.Endpoint }

func (a *Agent) mayDial(key link.Key) bool {
	n := a.Network()
	if n.Authority(key) >= 0 {
		return true
	}
	v := a.View()
	if v == nil {
		return !a.cfg.Intake && slices.ContainsFunc(n.Gateways, func(p directory.Peer) bool { return p.Identity == key })
	}
	peer, known := v.Lookup(key)
	self, onRoster := v.Lookup(a.cfg.Endpoint.Identity.Key())
	switch {
	case !known:
		return false
	case a.cfg.Intake: // whatever the roster says of it
		return slices.Contains(dials[directory.IntakeTier], peer.Tier)
	case !onRoster:
		return peer.Tier == directory.GatewayTier
	}
	return slices.Contains(dials[self.Tier], peer.Tier)
}
