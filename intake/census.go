package intake

import (
	"context"
	"errors"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
)

// confirmEvery is how often a node that is to confirm its list looks whether the authorities have spoken.
const confirmEvery = 20 * time.Millisecond

var (
	errNoView    = errors.New("it has no view of the mix network yet")
	errStaleView = errors.New("it cannot reach most of the authorities, so there may be cells that it has not heard of: check its links to them")
)

// ConfirmCells is for work that must leave no cell out. It fails unless most of the authorities are heard after
// it is called, which takes a second or two, so that [Node.Cells] has every cell that had begun by then.
// It returns the cells that are not there only because the root has retired them and they are down. Those may still hold sessions.
func (n *Node) ConfirmCells(ctx context.Context) (lost []api.Cell, err error) {
	list, err := n.confirmedList(ctx, peer.None{})
	return n.lostIn(list), err
}

func (n *Node) lostIn(list cells.List) (lost []api.Cell) {
	for _, cell := range list {
		if cell.Lost() && api.Cell(cell.Number) != n.cfg.Cell {
			lost = append(lost, api.Cell(cell.Number))
		}
	}
	return lost
}

func (n *Node) confirmedList(ctx context.Context, _ peer.None) (cells.List, error) {
	if !n.neighbours.hasView() {
		return nil, errNoView
	}
	asked := time.Now()
	waiting, cancel := context.WithTimeout(ctx, cells.ConfirmPatience)
	defer cancel()
	for !n.port.Clock().HeardMajoritySince(asked) {
		if waiting.Err() != nil {
			return nil, errStaleView
		}
		when.Sleep(waiting, confirmEvery)
	}
	return n.tellCells(ctx, peer.None{})
}

func (nb *neighbours) hasView() bool {
	nb.listing.Lock()
	defer nb.listing.Unlock()
	return nb.view != nil
}
