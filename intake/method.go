package intake

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/internal/cells"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/store"
)

var (
	// ErrCellSilent means that no node of a cell answered. The request may have been served all the same.
	ErrCellSilent = store.ErrSilent
	// ErrNoCell means that the roster has no such cell, or that it is retired.
	ErrNoCell = errors.New("the service has no such cell")
)

// A Method is the name of a request that one cell makes of another, with the types of the request
// and of its answer. Both travel as JSON, of at most 16 MiB. Only holders of the service's key can
// make one.
//
//	var count = intake.Method[Query, int]("shop.count")
//
//	count.Serve(node, countHere)                    // on every node
//	total, err := count.Ask(ctx, node, cell, query) // on any
//
// Cells are upgraded one at a time, so give a method a new name if its types change in a way that an
// older node would misread.
type Method[In, Out any] string

// Serve has this node answer the method, on a goroutine for each request. Until then, requests go to
// the cell's other nodes.
func (m Method[In, Out]) Serve(n *Node, answer func(context.Context, In) (Out, error)) {
	if strings.HasPrefix(string(m), cells.Reserved) {
		panic("intake: the name of method " + string(m) + " is reserved")
	}
	serveJSON(n, string(m), answer)
}

// Ask has some live node of a cell answer. For this node's own cell, that is this node.
//
// A node that fails or shows no sign of life is passed over for the next, so the request may be
// served more than once. Ask returns [ErrCellSilent] once every node has failed, or when ctx ends.
// An error of the method's own comes back as its text alone.
func (m Method[In, Out]) Ask(ctx context.Context, n *Node, cell wick.Cell, request In) (Out, error) {
	send := func(ctx context.Context, request []byte) ([]byte, error) { return n.askCell(ctx, cell, request) }
	return cells.Ask[Out](ctx, send, string(m), request)
}

// A handler serves one method, with the bodies as they travel.
type handler func(ctx context.Context, body []byte) ([]byte, error)

func serveJSON[In, Out any](n *Node, method string, answer func(context.Context, In) (Out, error)) {
	n.methods.Store(method, handler(func(ctx context.Context, body []byte) ([]byte, error) {
		var in In
		if err := json.Unmarshal(body, &in); err != nil {
			return nil, err
		}
		out, err := answer(ctx, in)
		if err != nil {
			return nil, err
		}
		return json.Marshal(out)
	}))
}

// none is the body of a request or an answer that has nothing to say.
type none struct{}

// serveCells has a node that has started answer Wick's own methods.
func (n *Node) serveCells() {
	n.methods.Store(cells.MethodCall, handler(n.callHere))
	serveJSON(n, cells.MethodRange, n.readPage)
	serveJSON(n, cells.MethodAdmit, n.changeAdmission)
	serveJSON(n, cells.MethodState, n.cellState)
	serveJSON(n, cells.MethodEra, func(context.Context, none) (uint64, error) { return n.store.Era(), nil })
}

// serveRequest answers a request that has come to this node.
func (n *Node) serveRequest(ctx context.Context, request []byte) ([]byte, error) {
	method, body, err := cells.Unwrap(request)
	if err != nil {
		return nil, err
	}
	serve, found := n.methods.Load(method)
	if !found {
		return nil, store.ErrNotReady
	}
	answer, err := serve.(handler)(ctx, body)
	if err != nil && n.ctx.Err() != nil {
		return nil, store.ErrNotReady
	}
	return answer, err
}

// askCell goes once through the nodes of a cell.
func (n *Node) askCell(ctx context.Context, cell wick.Cell, request []byte) ([]byte, error) {
	if cell == n.cfg.Cell {
		return n.askSelf(ctx, request)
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
	answer, err := remote.Ask(ctx, found.Addresses(), request)
	if errors.Is(err, ErrCellSilent) {
		return nil, fmt.Errorf("cell %d: %w", cell, err)
	}
	return answer, err
}

// askSelf gives errors the shape that they have from another cell, so that a service which works with one cell works with many.
func (n *Node) askSelf(ctx context.Context, request []byte) ([]byte, error) {
	answer, err := n.serveRequest(ctx, request)
	switch {
	case err == nil:
		return answer, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("cell %d: %w: %w", n.cfg.Cell, ErrCellSilent, ctx.Err())
	case errors.Is(err, store.ErrNotReady):
		return nil, fmt.Errorf("cell %d: %w: %w", n.cfg.Cell, ErrCellSilent, err)
	}
	return nil, errors.New(err.Error())
}
