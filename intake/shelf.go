package intake

// A cell that has restarted as a whole keeps its reply blocks only if no disk has been put back meanwhile (promise 2).
// The relays of the first layer can tell: see watermarks.go.

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/shelf"
)

const (
	// witnessTimeout is the longest that a starting node waits for the relays, however starved it is.
	witnessTimeout = 15 * time.Second
	// unlistedFor is the longest that a starting node keeps out of the view, so that sources hear of it and of its shelf together.
	unlistedFor = witnessTimeout + 3*time.Second
	// Until it has a view it keeps out only for viewlessFor, since a silent node might never be sent one.
	viewlessFor = 6 * time.Second

	// A node that has lost a shard looks so often for its heir, which is given as long again to learn that it is one.
	heirEvery = time.Second
	// heirWithin is about as long as a source counts on first aid that has had no snapshot.
	heirWithin = time.Minute
	// passOnEvery spaces out one shard's packets, so that a third of a cell's come to 10 MB a second.
	passOnEvery = 5 * time.Millisecond
)

// openShelf opens the place where the sessions' reply blocks are kept, unless the spool has gone back. It needs a view.
func (n *Node) openShelf() error {
	doubt, err := n.askRelays()
	if err != nil {
		return err
	}
	if len(n.cfg.Archives)+len(n.cfg.ArchiveDirs) == 0 {
		n.log.Warn("this cell has no archive, so if all its disks were put back to a copy, it may be serving without later writes: set archive_dirs, which would show that")
	}
	n.protocol.Era = n.store.Era()
	n.shelf, err = shelf.Open(shelf.Config{
		Dir: filepath.Join(n.cfg.Dir, "shelf"), Places: supply.Places(n.protocol.Capacity), Size: session.ShelvedSize,
		Keep: n.port.BlockLifetime(), Now: n.Now, Others: n.store.Others, Witness: func() error { return doubt }, Methods: &n.methods, Log: n.log,
		Serves: n.serves, Freight: n.store.Freight,
	})
	if err != nil {
		return err
	}
	n.protocol.Shelf = func(id session.ID, first, end int) iter.Seq[session.Row] { return n.shelf.Rows(n.ctx, id, first, end) }
	n.protocol.Fetch = func(id session.ID) { n.shelf.Fetch(n.ctx, id) }
	n.shelfName.Store(new(n.shelf.Name()))
	n.port.BeatNow()
	return nil
}

// serves reports whether a session is in this node's memory.
func (n *Node) serves(id shelf.ID) bool {
	sh := n.shards[store.ShardOf(id[:])].Load()
	if sh == nil {
		return false
	}
	r, _ := sh.find(id)
	return r != nil
}

// rows yields copies of the whole of a session's row.
func (n *Node) rows(id api.SessionID) iter.Seq[session.Row] {
	return n.shelf.Rows(n.ctx, id, 0, supply.Places(n.protocol.Capacity))
}

// keepForHeir is for a session that has stopped, and may have had blocks only in memory.
func (r *resident) keepForHeir(why error) {
	if !errors.Is(why, store.ErrLost) || !r.supplied.Load() {
		return
	}
	if packet := r.machine.ForHeir(); packet != nil {
		r.shard.mu.Lock()
		defer r.shard.mu.Unlock()
		r.shard.forHeir = append(r.shard.forHeir, packet)
	}
}

// passOnSupplies sends those blocks to the heir of a shard whose sessions have all stopped. It needs no commit, so it
// serves a node that could not save them in time, or was given no notice.
func (sh *shard) passOnSupplies() {
	n := sh.node
	sh.mu.Lock()
	packets := sh.forHeir
	sh.forHeir = nil
	sh.mu.Unlock()

	ctx, cancel := context.WithTimeout(n.ctx, heirWithin)
	defer cancel()
	for routed := false; !routed && len(packets) > 0 && ctx.Err() == nil; {
		routed = n.store.Routed(sh.Index)
		when.Sleep(ctx, heirEvery)
	}
	for _, packet := range packets {
		if ctx.Err() != nil {
			return
		}
		n.store.Send(sh.Index, packet)
		when.Sleep(ctx, passOnEvery)
	}
}

// opensShelf returns a check of whether the node is still to keep out of the view for that.
func (n *Node) opensShelf() func() bool {
	var since time.Time
	return func() bool {
		if since.IsZero() {
			since = time.Now()
		}
		limit := unlistedFor
		if n.port.View() == nil {
			limit = viewlessFor
		}
		return n.shelfName.Load() == nil && time.Since(since) < limit
	}
}
