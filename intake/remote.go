package intake

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

const (
	// The pause before a silent cell is tried again doubles from the first of these to the second.
	firstCellPause = 50 * time.Millisecond
	maxCellPause   = time.Second

	// maxRemotePage bounds the values in one answer, but for its first, which is always sent.
	maxRemotePage = 1 << 20
)

// insist returns a way to a cell that outlasts its outages, as calls within a cell do.
func (n *Node) insist(cell wick.Cell) peer.Send {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		for pause := firstCellPause; ; pause = min(2*pause, maxCellPause) {
			answer, err := n.askCell(ctx, cell, method, request)
			if !errors.Is(err, ErrCellSilent) {
				return answer, err
			}
			select {
			case <-time.After(pause/2 + rand.N(pause)):
			case <-ctx.Done():
				return nil, errors.Join(err, ctx.Err())
			case <-n.ctx.Done():
				return nil, err
			}
		}
	}
}

const rangeMethod peer.Method[pageRequest, remotePage] = "wick.range/1"

// A pageRequest is a pager's arguments. Keys need not be text, so they travel as bytes.
type pageRequest struct {
	Prefix, After []byte
	Limit         int
}

type remotePage struct {
	Entries []remoteEntry
	Cut     bool // there may be more within the limit
}

type remoteEntry struct{ Key, Value []byte }

// readPage reads records for another cell.
func (n *Node) readPage(ctx context.Context, req pageRequest) (page remotePage, err error) {
	if !strings.HasPrefix(string(req.Prefix), recordSpace) && !strings.HasPrefix(string(req.Prefix), vault.Space) {
		return page, errors.New("only records can be read from another cell")
	}
	entries, err := n.pager(ctx)(string(req.Prefix), string(req.After), min(req.Limit, maxPage))
	size := 0
	for i, e := range entries {
		size += len(e.Value)
		if i > 0 && size > maxRemotePage {
			page.Cut = true
			break
		}
		page.Entries = append(page.Entries, remoteEntry{[]byte(e.Key), e.Value})
	}
	return page, err
}

// pagerOf reads the records that a cell has saved. A cell that does not exist has none.
func (n *Node) pagerOf(ctx context.Context, cell wick.Cell) pager {
	if cell == n.cfg.Cell {
		return n.pager(ctx)
	}
	return func(prefix, after string, limit int) (entries []store.Entry, err error) {
		for {
			req := pageRequest{Prefix: []byte(prefix), After: []byte(after), Limit: limit - len(entries)}
			page, err := rangeMethod.Ask(ctx, n.insist(cell), req)
			if errors.Is(err, ErrNoCell) {
				return nil, nil
			}
			if err != nil {
				return nil, err
			}
			for _, e := range page.Entries {
				entries = append(entries, store.Entry{Key: string(e.Key), Value: e.Value})
				after = string(e.Key)
			}
			if !page.Cut {
				return entries, nil
			}
		}
	}
}
