package newsroom

// This file keeps sessions that have no conversation from holding their seats for ever.

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// watchVisits keeps the list of loiterers up to date, until ctx ends.
func (n *Newsroom) watchVisits(ctx context.Context) error {
	return n.node.Watch(ctx, tableOf(conversation.VisitKey), func(r intake.Record) {
		if r.Key != conversation.VisitKey {
			return
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.loiterers, r.Session)
		if v := conversation.DecodeVisit(r.Value); v != nil {
			n.loiterers[r.Session] = v.Opened
		}
	})
}

// Evict fails the sessions that opened before a time and have no conversation,
// so that they do not hold their seats for ever. It knows of them from Watch.
func (n *Newsroom) Evict(ctx context.Context, openedBefore time.Time) error {
	_, err := n.EvictOpened(ctx, func(opened time.Time) bool { return opened.Before(openedBefore) })
	return err
}

// EvictOpened is Evict for the sessions whose time of opening is chosen. It returns how many those are.
func (n *Newsroom) EvictOpened(ctx context.Context, chosen func(time.Time) bool) (count int, err error) {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxSettling)
	for session, opened := range n.Loiterers() {
		if chosen(opened) {
			count++
			g.Go(func() error { return unlessAbsent(callEvict.tell(ctx, n, session, none{})) })
		}
	}
	return count, g.Wait()
}

// Loiterers returns the sessions that have no conversation, and when each opened. It knows of them from Watch.
func (n *Newsroom) Loiterers() map[wick.SessionID]time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.loiterers)
}
