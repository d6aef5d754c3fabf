package archiver

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
)

// Each part is read back once. At each survey a few are also read again, in turn: at most rereadParts, or about rereadBytes.
const (
	rereadParts = 16
	rereadBytes = 4 << 20
)

const pruneMethod peer.Method[peer.None, peer.None] = "wick.prune-log/1"

// Prune returns once the log has nothing that was deleted before the call. It is for a cell that will stop for good.
func (a *Archiver) Prune(ctx context.Context) error {
	if err := a.Archived(ctx); err != nil || len(a.archives) == 0 {
		return err
	}
	_, err := askLeader(ctx, a, pruneMethod, a.servePrune)
	return err
}

func (a *Archiver) servePrune(ctx context.Context, none peer.None) (peer.None, error) {
	r := a.run.Load()
	if r == nil {
		return none, peer.ErrNotReady
	}
	r.mu.Lock()
	from := r.latest.History.Last
	for _, l := range r.lanes {
		l.writer.Renew(from)
	}
	r.mu.Unlock()
	for sleep(ctx, pollEvery) && r.ctx.Err() == nil {
		r.mu.Lock()
		left := slices.ContainsFunc(r.lanes, func(l *lane) bool { return l.pruned <= from })
		r.mu.Unlock()
		if !left {
			return none, nil
		}
	}
	return none, peer.ErrNotReady
}

// An upkeep is what a lane remembers of its reading back.
type upkeep struct {
	*lane
	readAt map[archivelog.Object]int // the turn at which each part was last read and found sound, or zero
	turn   int
}

// keepUp reads back what each survey has listed, and then prunes (rules 5 and 14).
func (l *lane) keepUp() {
	u := upkeep{lane: l, readAt: map[archivelog.Object]int{}}
	for ctx := l.run.ctx; ; {
		select {
		case listing := <-l.listings:
			err := u.tend(ctx, listing)
			l.with(func(beat) error {
				l.unkempt = err
				return nil
			})
		case <-ctx.Done():
			return
		}
	}
}

func (u *upkeep) base() (base archivelog.Object) {
	u.with(func(beat) error {
		base = u.writer.Base()
		return nil
	})
	return base
}

func (u *upkeep) tend(ctx context.Context, listing archivelog.Listing) error {
	base := u.base()
	if !slices.Contains(listing.Objects, base) {
		return nil
	}
	u.turn++
	needless := map[archivelog.Object]bool{}
	for _, o := range listing.Prunable(base) {
		needless[o] = true
	}
	// A part of a try that failed is not needed, and its damage does not matter.
	needed := slices.DeleteFunc(listing.Whole(), func(o archivelog.Object) bool { return needless[o] })
	readAt := map[archivelog.Object]int{}
	for _, o := range needed {
		readAt[o] = u.readAt[o]
	}
	u.readAt = readAt
	if err := u.readBack(ctx, needed); err != nil || u.base() != base {
		return err
	}
	for _, o := range listing.Objects {
		if needless[o] {
			if err := u.in.delete(ctx, o); err != nil {
				return err
			}
		}
	}
	return u.with(func(beat) error {
		u.pruned = base.Beat.Number
		return nil
	})
}

// readBack reads every part that is new, and then those that were read longest ago. It stops at the first that is damaged.
func (u *upkeep) readBack(ctx context.Context, parts []archivelog.Object) error {
	slices.SortStableFunc(parts, func(o, p archivelog.Object) int { return u.readAt[o] - u.readAt[p] })
	count := 0
	size := 0
	for _, o := range parts {
		again := u.readAt[o] != 0
		if again && (count >= rereadParts || size >= rereadBytes) {
			break
		}
		part, err := u.in.get(ctx, o)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if u.in.keys.Verify(part) != nil {
			return u.with(func(beat) error {
				u.writer.Damaged(o)
				u.noteLoss()
				return nil
			})
		}
		u.readAt[o] = u.turn
		if again {
			count = count + 1
			size = size + len(part.Body)
		}
		if len(part.Body) >= rereadBytes { // like a snapshot's parts, and for the same reason
			sleep(ctx, partGap/2)
		}
	}
	return nil
}
