package intake

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

var (
	// ErrCellSilent means that no node of a cell answered. The request may have been served all the same.
	ErrCellSilent = peer.ErrSilent
	// ErrNoCell means that neither the charter nor the roster has such a cell, or that it is retired.
	ErrNoCell = errors.New("the service has no such cell")
)

// A Method is the name of a request that one cell makes of another, with the types of the request
// and of its answer. Each may take 16 MiB. Bytes travel as they are, a type with AppendBinary and
// UnmarshalBinary as those say, and all else as JSON. Only holders of the service's key can make one.
//
//	var count = intake.Method[Query, int]("shop.count/1")
//
//	count.Serve(node, countHere)                    // on every node
//	total, err := count.Ask(ctx, node, cell, query) // on any
//
// Nodes are upgraded one at a time. So if the types change in a way that an older node would misread,
// give the name a new version, and serve both.
type Method[In, Out any] string

// Serve has this node answer the method, on a goroutine for each request. Until then, requests go to
// the cell's other nodes.
func (m Method[In, Out]) Serve(n *Node, answer func(context.Context, In) (Out, error)) {
	checkMethodName(string(m))
	peer.Method[In, Out](m).Serve(&n.methods, answer)
}

func checkMethodName(name string) {
	if strings.HasPrefix(name, peer.Reserved) {
		panic("intake: the name of method " + name + " is reserved")
	}
}

// Ask has some live node of a cell answer. For this node's own cell, that is this node.
//
// A node that fails or shows no sign of life is passed over for the next, so the request may be
// served more than once, and by a node that was paused even after Ask has returned. Make a change whose
// order matters with a [SessionMethod], or a [Node.Swap] of a version that the request names. Ask returns [ErrCellSilent] once every node has failed, or when ctx ends.
// An error of the method's own comes back as its text alone.
func (m Method[In, Out]) Ask(ctx context.Context, n *Node, cell api.Cell, request In) (Out, error) {
	return peer.Method[In, Out](m).Ask(ctx, n.toCell(cell), request)
}

// serveCells has a node that has started answer Wick's own methods.
func (n *Node) serveCells() {
	rangeMethod.Serve(&n.methods, n.readPage)
	cells.MethodAdmit.Serve(&n.methods, n.changeAdmission)
	cells.MethodState.Serve(&n.methods, n.cellState)
	replica.SilenceMethod.Serve(&n.methods, func(context.Context, peer.None) (time.Duration, error) { return n.Silence(), nil })
	cells.MethodEra.Serve(&n.methods, func(context.Context, peer.None) (uint64, error) { return n.store.Era(), nil })
}

func (n *Node) toCell(cell api.Cell) peer.Send {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		return n.askCell(ctx, cell, method, request)
	}
}

// askCell goes once through the nodes of a cell.
func (n *Node) askCell(ctx context.Context, cell api.Cell, method string, request []byte) ([]byte, error) {
	if cell == n.cfg.Cell {
		return n.askSelf(ctx, method, request)
	}
	found, known := n.neighbours.cells().Find(uint8(cell))
	if !known && !n.port.Clock().HearsMajority(time.Now()) {
		return nil, fmt.Errorf("cell %d: %w: this node's roster lacks it, and may be out of date", cell, ErrCellSilent)
	}
	if !known || found.Admission == directory.Retired {
		return nil, ErrNoCell
	}
	remote, err := n.remote(cell)
	if err != nil {
		return nil, err
	}
	answer, err := remote.Any(found.Addresses())(ctx, method, request)
	if errors.Is(err, ErrCellSilent) {
		return nil, fmt.Errorf("cell %d: %w", cell, err)
	}
	return answer, err
}

// askSelf gives errors the shape that they have from another cell, so that a service which works with one cell works with many.
func (n *Node) askSelf(ctx context.Context, method string, request []byte) ([]byte, error) {
	answer, err := n.methods.Send(ctx, method, request)
	switch {
	case err == nil:
		return answer, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("cell %d: %w: %w", n.cfg.Cell, ErrCellSilent, ctx.Err())
	case !peer.Settled(err):
		return nil, fmt.Errorf("cell %d: %w: %v", n.cfg.Cell, ErrCellSilent, err)
	}
	return nil, err
}
