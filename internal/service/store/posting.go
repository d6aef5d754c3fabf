package store

// This file says when package daybook's notes are posted, and their pages swept away.

import (
	"context"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/daybook"
	"example.org/wick/internal/service/store/replica"
)

const sweepEvery = limits.PostEvery / 4

// openBooks reads those of the shards that tab has newly given to this tenure.
func (k *keeper) openBooks(tab *table) (books [Shards]*daybook.Book, err error) {
	var gained []int
	for i, owner := range tab.owners {
		if owner == k.tenure.name && k.owned[i] == nil {
			gained = append(gained, i)
		}
	}
	if gained == nil {
		return books, nil
	}
	read := func(prefix, after string, limit int) ([]Entry, error) {
		return k.tenure.store.replica.RangeUrgently(tab.revision, prefix, after, limit)
	}
	return daybook.Open(read, gained, func(shard int, after int64) ([]string, bool) { return k.writers(tab, shard, after) })
}

// writers is a [daybook.Writers], for a shard that tab has newly given to this tenure. It goes only by a revision
// that was made during this tenure, since a restore does not keep the order of those before it.
func (k *keeper) writers(tab *table, shard int, after int64) (tenures []string, known bool) {
	former, err := k.tenure.store.replica.TableAt(tab.revisions[shard]-1, string(ownerKey(shard)))
	if err != nil || former.Value == nil || after < former.Revision || after <= k.tenure.since || k.tenure.since == 0 {
		return nil, false
	}
	return []string{wordOf(string(former.Value))}, true
}

// Recent returns most of the shard's keys that were lazily set in the last seconds, but for those that pack.
func (sh *Shard) Recent() []string { return sh.book.Recent() }

func (s *Store) pagerAt(revision int64) daybook.Pager {
	return func(prefix, after string, limit int) ([]Entry, error) {
		return s.replica.RangeAt(revision, prefix, after, limit)
	}
}

// nextPosting goes by the time of day, so that the shards take turns, and a change of owner puts none off.
func nextPosting(shard int, now time.Time) time.Time {
	turn := limits.PostEvery * time.Duration(shard) / Shards
	return when.OnBeat(now.Add(-turn), limits.PostEvery).Add(turn)
}

// post adds the books that are due to a group, as far as it has room.
func (t *tenure) post(g *group, size int) {
	moves := g.movesShards()
	for i := range t.shards {
		sh := t.shards[i].Load()
		switch {
		case sh == nil:
		case moves && sh.ctx.Err() != nil: // the fence would let a later group write over its heir
			t.shards[i].CompareAndSwap(sh, nil)
		case size >= replica.MaxGroup, g.formed.Before(sh.postAt) && !t.closing:
		case sh.book.Unposted():
			changes := g.notes.Post(sh.book, t.store.Keys())
			size += replica.Size(changes)
			g.ops = append(g.ops, t.store.seal(changes)...)
			g.posted = append(g.posted, sh)
			fallthrough
		default:
			sh.postAt = nextPosting(i, g.formed)
		}
	}
}

// closeBooks tries to post everything, for a node that is being stopped. Its last groups may or may not have been saved.
func (t *tenure) closeBooks(last []*group) {
	ctx, cancel := context.WithTimeout(t.store.ctx, deadAfter)
	defer cancel()
	t.closing = true
	var postings []*group
	for g := t.nextGroup(); g.posted != nil; g = t.nextGroup() {
		postings = append(postings, g)
	}
	if postings == nil {
		return
	}
	for _, g := range append(last, postings...) {
		fence, _ := t.store.replica.WriteIf(ctx, t.fence(), g.version, g.ops) // an heir posts what is left
		if fence.Writes <= g.version {
			return
		}
	}
}

// keepSweeping leaves it to the owner of the first shard, since one node is enough.
func (s *Store) keepSweeping(ctx context.Context) {
	for ; ctx.Err() == nil; when.Sleep(ctx, sweepEvery) {
		if s.routes.Load().owned(0) == nil {
			continue
		}
		deletions, _ := daybook.Sweep(s.pagerAt(0)) // the next turn tries again
		if deletions != nil {
			s.replica.Persist(ctx, func(ctx context.Context) error { return s.replica.Write(ctx, s.seal(deletions)...) })
		}
	}
}

func (s *Store) seal(changes []Change) []replica.Op {
	ops := make([]replica.Op, len(changes))
	for i, change := range changes {
		ops[i] = s.replica.Seal(change)
	}
	return ops
}
