package directory

import (
	"context"
	"time"

	"example.org/wick/internal/network/link"
)

// outageAfter is how long a node hears no majority before it turns to the gateways.
// It is longer than a broken link to a running authority takes to mend.
const outageAfter = time.Second

// Outage reports whether the node must do without a majority of the authorities.
func (a *Agent) Outage() bool { return a.outage.Load() }

// noteOutage works that out, and tells the keeper.
func (a *Agent) noteOutage(now time.Time) {
	k := a.keeper
	outage := false
	if k.clock.HearsMajority(now) {
		a.majorityAt = now
	} else {
		outage = k.outage || now.Sub(a.majorityAt) >= outageAfter || a.mostUnreachable()
	}
	if outage && !k.outage {
		a.cfg.Log.Warn("most authorities cannot be reached; following the directory through other nodes")
	} else if k.outage && !outage {
		a.cfg.Log.Info("most authorities can be reached")
	}
	k.outage = outage
	a.outage.Store(outage)

	a.mu.Lock()
	defer a.mu.Unlock()
	k.unfit = a.silent
}

// mostUnreachable reports whether so many authorities refuse links that no wait will bring a majority.
func (a *Agent) mostUnreachable() bool {
	possible := 0
	for i := range a.unreachable {
		if !a.unreachable[i].Load() {
			possible++
		}
	}
	return possible < a.cfg.Network.majority()
}

// gossipPeers returns the nodes to dial in an outage. Relays and gateways dial every gateway. An
// intake node must never deal with the sources' side of the network, so the last layer dials it.
func (a *Agent) gossipPeers() (peers []Peer) {
	if a.cfg.Intake {
		return nil
	}
	if !a.keeper.outage {
		return a.strandedIntakes()
	}
	v := a.View()
	if v == nil {
		return a.cfg.Network.Gateways
	}
	self, _ := v.Lookup(a.cfg.Endpoint.Identity.Key())
	for _, n := range v.Roster() {
		if n.Tier == GatewayTier || n.Tier == IntakeTier && self.Tier == Layers-1 {
			peers = append(peers, n.Peer())
		}
	}
	return peers
}

// strandedIntakes returns, in the last layer, the intake nodes that may have been away while every
// authority of their network file was replaced. Having nobody to dial, they must be brought the news.
func (a *Agent) strandedIntakes() (peers []Peer) {
	n := a.Network()
	v := a.View()
	if v == nil || len(n.Replacements) < len(n.Authorities) {
		return nil
	}
	self, _ := v.Lookup(a.cfg.Endpoint.Identity.Key())
	for _, node := range v.Roster() {
		if self.Tier == Layers-1 && node.Tier == IntakeTier && !v.Listed(node.ID) {
			peers = append(peers, node.Peer())
		}
	}
	return peers
}

// Gossip serves a link that another node has opened for the directory.
// It returns once the link has failed or ctx has ended, and closes it.
func (a *Agent) Gossip(ctx context.Context, conn *link.Conn) {
	defer conn.Close()
	limit := a.gossip.admit(conn, a.View())
	if limit != nil {
		defer a.gossip.leave(conn)
		a.gossip.exchange(ctx, conn, limit)
	}
}
