package intake

// A restore makes a new cluster for a cell. Nodes of the earlier one that could not be reached, and so were never
// stopped, still have a spool that works. Nothing that they save in it will ever reach a source or the other cells.

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/gateways"
)

// rosterEvery is how often a node that the authorities do not speak to asks the gateways for the roster, and how long they have.
const rosterEvery = 5 * time.Second

const offRoster = "the roster has given this cell to other nodes, as after a restore on new machines: stop this one"

// supersession is what a node has learnt of a cluster that has taken its own one's place.
type supersession struct {
	byRoster  atomic.Bool
	cutOff    atomic.Bool
	byService atomic.Pointer[string]
}

// Superseded says why another cluster is known to have taken the place of this node's, or is empty. The node then keeps
// out of the view, so that sources send it nothing, and the service should refuse its own users too. It never waits.
func (n *Node) Superseded() string {
	if n.supersession.byRoster.Load() {
		return offRoster
	}
	return *cmp.Or(n.supersession.byService.Load(), new(string))
}

// Supersede is for a service that has learnt that by its own means. An empty reason takes it back.
func (n *Node) Supersede(why string) { n.supersession.byService.Store(&why) }

// CutOff reports that neither the authorities nor any gateway gave the node the roster when it last asked.
// [Node.Superseded] may then be out of date.
func (n *Node) CutOff() bool { return n.supersession.cutOff.Load() }

func (n *Node) keepCheckingRoster(identity link.Key) {
	started := n.Now()
	n.every(rosterEvery, func() { n.checkRoster(identity, started) })
}

// checkRoster asks the gateways, since the authorities tell nothing to a node that is off the roster.
// A roster from before the node started may lack it only because it is new.
func (n *Node) checkRoster(identity link.Key, started time.Time) {
	if n.port.Clock().HearsMajority(time.Now()) {
		n.supersession.byRoster.Store(n.isReplacedIn(n.port.View(), identity))
		n.supersession.cutOff.Store(false)
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, rosterEvery)
	defer cancel()
	follower := directory.NewFollower(n.port.Network())
	gateways.Fetch(ctx, n.cfg.DialContext, follower) // what one has told amiss changes nothing
	if v := follower.View(); v != nil && follower.Tally().Signed.After(started) {
		n.supersession.byRoster.Store(n.isReplacedIn(v, identity))
	}
	n.supersession.cutOff.Store(follower.View() == nil)
	if v := follower.View(); v != nil {
		n.learnCells(v)
	}
}

// isReplacedIn reports that a view lacks this node, and that its cell is served there by strangers alone.
func (n *Node) isReplacedIn(v *directory.View, identity link.Key) bool {
	if v.Has(identity) {
		return false
	}
	own, _ := cells.List{}.Next(v.Cells(n.address), n.neighbours.key, nil).Find(uint8(n.cfg.Cell))
	isPeer := func(other cells.Node) bool {
		return other.Address != n.cfg.Cluster && slices.Contains(n.cfg.Peers, other.Address)
	}
	return own.Working() > 0 && !slices.ContainsFunc(own.Nodes, isPeer)
}
