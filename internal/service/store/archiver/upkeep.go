package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
)

// Each part is read back once. At each survey a few are also read again, in turn: at most rereadParts, or about rereadBytes.
const (
	rereadParts = 16
	rereadBytes = 4 << 20
)

// The log gains an object a second, and each is read back and deleted. With upkeepAtOnce requests, each may take over three seconds.
// A snapshot's parts are large, and more than snapshotAtOnce would crowd the cell's own traffic out of a narrow link.
const (
	upkeepAtOnce   = 8
	snapshotAtOnce = 2
)

var errDamaged = errors.New("a part did not read back")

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
	mu      when.Mutex                // for readAt, while parts are read side by side
	readAt  map[archivelog.Object]int // the turn at which each part was last read and found sound, or zero
	turn    int
	deleted map[archivelog.Object]bool // by the last pruning, which the next listing may be older than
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
	doomed := slices.DeleteFunc(slices.Clone(listing.Objects), func(o archivelog.Object) bool { return !needless[o] || u.deleted[o] })
	if err := sideBySide(ctx, upkeepAtOnce, doomed, u.in.delete); err != nil {
		return err
	}
	u.deleted = map[archivelog.Object]bool{}
	for _, o := range doomed {
		u.deleted[o] = true
	}
	return u.with(func(beat) error {
		u.pruned = base.Beat.Number
		return nil
	})
}

// sideBySide stops at the first failure.
func sideBySide(ctx context.Context, atOnce int, objects []archivelog.Object, do func(context.Context, archivelog.Object) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, o := range objects {
		if working.Err() == nil {
			group.Go(func() error { return do(working, o) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readBack reads every part that is new, and then those that were read longest ago. It stops at one that is damaged.
func (u *upkeep) readBack(ctx context.Context, parts []archivelog.Object) error {
	slices.SortStableFunc(parts, func(o, p archivelog.Object) int { return u.readAt[o] - u.readAt[p] })
	unread := map[bool][]archivelog.Object{} // by whether they are a snapshot's
	for len(parts) > 0 && u.readAt[parts[0]] == 0 {
		unread[parts[0].Snapshot()] = append(unread[parts[0].Snapshot()], parts[0])
		parts = parts[1:]
	}
	verify := func(ctx context.Context, o archivelog.Object) error {
		_, err := u.verify(ctx, o)
		return err
	}
	err := sideBySide(ctx, snapshotAtOnce, unread[true], verify)
	if err == nil {
		err = sideBySide(ctx, upkeepAtOnce, unread[false], verify)
	}
	size := 0
	for i, o := range parts {
		if err != nil || i >= rereadParts || size >= rereadBytes {
			break
		}
		var read int
		read, err = u.verify(ctx, o)
		size += read
	}
	if errors.Is(err, errDamaged) {
		return nil
	}
	return err
}

// verify tells the writer of a part that is damaged, and then fails with errDamaged.
func (u *upkeep) verify(ctx context.Context, o archivelog.Object) (size int, _ error) {
	part, err := u.in.get(ctx, o)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if u.in.keys.Verify(part) != nil {
		return 0, u.with(func(beat) error {
			u.writer.Damaged(o)
			u.noteLoss()
			return errDamaged
		})
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.readAt[o] = u.turn
	if len(part.Body) >= rereadBytes { // like a snapshot's parts, and for the same reason
		sleep(ctx, partGap/2)
	}
	return len(part.Body), nil
}
