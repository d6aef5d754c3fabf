package intake

// A restore makes a new cluster for a cell. Nodes of the earlier one that could not be reached, and so were never
// stopped, still have a spool that works. Nothing that they save in it will ever reach a source or the other cells.

import (
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/service/cells"
	"example.org/wick/sphinx"
)

const offRoster = "the roster has given this cell to other nodes, as after a restore on new machines: stop this one"

// supersession is what a node has learnt of a cluster that has taken its own one's place.
type supersession struct {
	byRoster atomic.Bool
}

// Superseded says why another cluster is known to have taken the place of this node's, or is empty. The node then keeps
// out of the view, so that sources send it nothing, and the service should refuse its own users too. It never waits.
func (n *Node) Superseded() string {
	if n.supersession.byRoster.Load() {
		return offRoster
	}
	return ""
}

// heardSince is the authorities' word for the cell's lease. It counts for nothing once they give the cell to another cluster.
func (n *Node) heardSince() time.Time {
	v := n.port.View()
	isRival := func(ref sphinx.Ref) bool {
		era := v.Entry(ref.Node).Report.Era
		return era != 0 && era != uint32(n.store.Era())
	}
	if v == nil || n.Superseded() != "" || slices.ContainsFunc(v.Cell(n.address, uint8(n.cfg.Cell)).Working, isRival) {
		return time.Time{}
	}
	return n.port.HeardSince()
}

// CutOff reports that the node hears the roster neither from most authorities nor from any relay.
// [Node.Superseded] may then be out of date.
func (n *Node) CutOff() bool { return n.port.CutOff() }

// isReplacedIn reports that a view lacks this node, and gives its cell to strangers alone, whether they work or not.
func (n *Node) isReplacedIn(v *directory.View, identity link.Key) bool {
	if v.Has(identity) {
		return false
	}
	own, _ := cells.List{}.Next(v.Cells(n.address), n.neighbours.key, nil).Find(uint8(n.cfg.Cell))
	isPeer := func(other cells.Node) bool {
		return other.Address != n.cfg.Cluster && slices.Contains(n.cfg.Peers, other.Address)
	}
	return len(own.Nodes) > 0 && !slices.ContainsFunc(own.Nodes, isPeer)
}
