package intake

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"example.org/wick/api"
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
func (n *Node) insist(cell api.Cell) peer.Send {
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

const rangeMethod peer.Method[pageRequest, remotePage] = "wick.range/2"

// A pageRequest is a pager's arguments. Keys need not be text, so they travel as bytes.
type pageRequest struct {
	Prefix, After []byte
	Limit         int
	Revision      int64 // zero for the latest
}

type remotePage struct {
	Entries   []remoteEntry
	Cut       bool // there may be more within the limit
	Revision  int64
	Compacted bool // the cell no longer has the revision that was asked for
}

type remoteEntry struct{ Key, Value []byte }

// readPage reads records for another cell.
func (n *Node) readPage(ctx context.Context, req pageRequest) (page remotePage, err error) {
	if !strings.HasPrefix(string(req.Prefix), recordSpace) && !strings.HasPrefix(string(req.Prefix), vault.Space) {
		return page, errors.New("only records can be read from another cell")
	}
	ctx, err = n.store.AsOfNow(ctx) // another node may have named the revision
	if err != nil {
		return page, err
	}
	entries, revision, err := n.readAt(ctx, req.Revision, string(req.Prefix), string(req.After), min(req.Limit, maxPage))
	if errors.Is(err, store.ErrCompacted) {
		return remotePage{Compacted: true}, nil
	}
	page.Revision = revision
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

// readAt reads this cell's records as of a revision, or the latest if that is zero. It returns the revision.
func (n *Node) readAt(ctx context.Context, revision int64, prefix, after string, limit int) ([]store.Entry, int64, error) {
	if revision == 0 {
		return n.store.Range(ctx, prefix, after, limit)
	}
	entries, err := n.store.RangeAt(revision, prefix, after, limit)
	return entries, revision, err
}

// instantsOf reads the records that a cell has saved. A cell that does not exist has none.
func (n *Node) instantsOf(ctx context.Context, cell api.Cell) instants {
	return func() pager {
		var revision int64
		return func(prefix, after string, limit int) (entries []store.Entry, err error) {
			if cell == n.cfg.Cell {
				entries, revision, err = n.readAt(ctx, revision, prefix, after, limit)
			} else {
				entries, revision, err = n.askForPage(ctx, cell, pageRequest{[]byte(prefix), []byte(after), limit, revision})
			}
			return entries, err
		}
	}
}

// askForPage is readAt, in another cell.
func (n *Node) askForPage(ctx context.Context, cell api.Cell, req pageRequest) (entries []store.Entry, revision int64, err error) {
	for {
		page, err := rangeMethod.Ask(ctx, n.insist(cell), req)
		switch {
		case errors.Is(err, ErrNoCell):
			return nil, 0, nil
		case err != nil:
			return nil, 0, err
		case page.Compacted:
			return nil, 0, store.ErrCompacted
		}
		for _, e := range page.Entries {
			entries = append(entries, store.Entry{Key: string(e.Key), Value: e.Value})
			req.After = e.Key
		}
		if !page.Cut {
			return entries, page.Revision, nil
		}
		req.Limit -= len(page.Entries)
		req.Revision = page.Revision
	}
}
