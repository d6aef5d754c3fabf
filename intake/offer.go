package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/base/limiter"
	"example.org/wick/internal/service/store"
)

const (
	// An owner that has no backlog answers a call within callTarget, and callSyncs of the disks' syncs, or of a lone node's waits for its archives.
	callTarget = 800 * time.Millisecond
	callSyncs  = 4
	// busyFor outlasts the lulls of an overload, in which those who were refused have yet to come back.
	busyFor = limiter.MostRetry
)

// Offer is [SessionMethod.Ask], for a request that can be put off, such as a reply of some size. While the session's owner has more
// of those than it can answer within a few seconds, Offer makes no call, and returns how long to wait before offering it again.
//
// Sessions that are offered little come first, and then those that have been put off for longest. An outage puts none off.
func (m SessionMethod[In, Out]) Offer(ctx context.Context, n *Node, id api.SessionID, size int, request In) (out Out, retryAfter time.Duration, err error) {
	retryAfter, err = n.limiterFor(id).Do(ctx, limiter.Key(id[:]), size, func() (err error) {
		out, err = m.Ask(ctx, n, id, request)
		return err
	})
	if retryAfter > 0 {
		n.metrics.pushedBack.Add(1)
	}
	return out, retryAfter, err
}

// Busy reports that work which can wait some minutes should: commits have just been slow, or replies have queued, and the spool is under half full.
func (n *Node) Busy() bool {
	used, spoolCap := n.store.Usage()
	at := n.limiters.busyAt.Load()
	return at != nil && time.Since(*at) < busyFor && !n.state().Rationed && used < spoolCap/2
}

func (n *Node) noteBusy() {
	if state := n.state(); state.Strained || state.RepliesBudget > 0 || n.limiters.waiting() > 0 {
		n.limiters.busyAt.Store(new(time.Now()))
	}
}

// limiters has one for each node of this cell, so that a slow node holds up no other's sessions, and one for each other cell.
type limiters struct {
	byOwner sync.Map
	busyAt  atomic.Pointer[time.Time]
}

type owner struct {
	cell    api.Cell
	address string
}

func (n *Node) limiterFor(id api.SessionID) *limiter.Limiter {
	to := owner{cell: id.Cell()}
	if to.cell == n.cfg.Cell {
		to.address = n.store.OwnerAddress(store.ShardOf(id[:]))
	}
	l, known := n.limiters.byOwner.Load(to)
	if !known {
		target := func() time.Duration { return callTarget + callSyncs*(n.store.SyncTime()+n.store.Settling()) }
		l, _ = n.limiters.byOwner.LoadOrStore(to, limiter.New(target))
	}
	return l.(*limiter.Limiter)
}

func (ls *limiters) waiting() (sum int64) {
	for _, l := range ls.byOwner.Range {
		sum += int64(l.(*limiter.Limiter).Waiting())
	}
	return sum
}
