package agent

import (
	"context"
	"slices"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// Outage reports whether the node must do without a majority of the authorities.
func (a *Agent) Outage() bool { return a.outage.Load() }

// CutOff reports whether the node hears the directory from nobody: neither most authorities, nor any other node.
func (a *Agent) CutOff() bool { return a.cutOff.Load() }

// noteOutage works both out, and tells the keeper.
func (a *Agent) noteOutage(now time.Time) {
	k := a.keeper
	outage := false
	if k.clock.HearsMajority(now) {
		a.majorityAt = now
	} else {
		outage = k.outage || now.Sub(a.majorityAt) >= limits.OutageAfter || a.mostUnreachable()
	}
	if outage && !k.outage {
		a.cfg.Log.Warn("most authorities cannot be reached; following the directory through other nodes")
	} else if k.outage && !outage {
		a.cfg.Log.Info("most authorities can be reached")
	}
	k.outage = outage
	a.outage.Store(outage)
	a.cutOff.Store(now.Sub(a.majorityAt) >= readingLasts && now.Sub(a.gossipAt) >= readingLasts)

	a.mu.Lock()
	defer a.mu.Unlock()
	k.unfit = a.silent
}

// mostUnreachable reports whether so many authorities refuse links that no wait will bring a majority.
func (a *Agent) mostUnreachable() bool {
	possible := 0
	for seat := range a.cfg.Network.Authorities {
		if !a.unreachable[seat].Load() {
			possible++
		}
	}
	return possible < a.cfg.Network.Majority()
}

// gossipPeers returns the nodes to dial. In an outage, relays and gateways dial gateways. An intake node must never
// deal with the sources' side of the network. So it dials the first layer, and the last layer dials it, in case it has no view.
func (a *Agent) gossipPeers() (peers []directory.Peer) {
	n := a.Network()
	v := a.View()
	outage := a.keeper.outage
	// An intake node that was away while every authority of its file was replaced has nobody to dial.
	mayBeStranded := len(n.Replacements) >= len(n.Authorities)
	if a.cfg.Intake {
		return a.firstLayerInOutage(v)
	}
	if !outage && (v == nil || !mayBeStranded) {
		return nil
	}
	identity := a.cfg.Endpoint.Identity.Key()
	if v == nil {
		return a.gossip.sample(slices.DeleteFunc(slices.Clone(n.Gateways), func(p directory.Peer) bool { return p.Identity == identity }))
	}
	self, _ := v.Lookup(identity)
	var gateways []directory.Peer
	for _, node := range v.Roster() {
		gateway := outage && node.Tier == directory.GatewayTier && node != self
		intake := self.Tier == directory.Layers-1 && node.Tier == directory.IntakeTier && (outage || !v.Listed(node.ID))
		if gateway {
			gateways = append(gateways, node.Peer())
		} else if intake {
			peers = append(peers, node.Peer())
		}
	}
	return append(peers, a.gossip.sample(gateways)...)
}

// firstLayerInOutage returns an intake node's gossipPeers. The authorities refuse a node that has left
// the roster, so to that node there is an outage, and these relays tell it why.
func (a *Agent) firstLayerInOutage(v *directory.View) []directory.Peer {
	if v == nil || !a.keeper.outage {
		return nil
	}
	var relays []directory.Peer
	for _, node := range v.Roster() {
		if node.Tier == 0 {
			relays = append(relays, node.Peer())
		}
	}
	return a.gossip.sample(relays)
}

// Gossip serves a link that another node has opened for the directory.
// It returns once the link has failed or ctx has ended, and closes it.
func (a *Agent) Gossip(ctx context.Context, conn *link.Conn) {
	defer conn.Close()
	v := a.View()
	if v != nil && !v.Has(conn.Peer()) {
		a.gossip.tellStranger(ctx, conn)
		return
	}
	if !a.gossip.admit(conn, v) {
		return
	}
	defer a.gossip.leave(conn)
	limit := newGossipLimit() // a stranger's is not kept
	if v != nil {
		limit = a.gossip.limit(conn.Peer())
	}
	a.gossip.exchange(ctx, conn, limit)
}
