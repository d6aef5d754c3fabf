package newsroom

// A restored cell is in doubt unless it can show that the archive has every memo since its backup: see archive/gap.go.
// In doubt it heeds what memos there are, and takes the safe side of the rest: the desk suspends every account, and
// no codename brings back the history of a conversation that was restored.

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"example.org/wick/intake"
)

const (
	// doubtKey is the shared entry that has the cell's last doubt, and gapsKey the gaps that it has seen while it ran.
	doubtKey = "conversation-doubt"
	gapsKey  = "conversation-gaps"
	// gapsEvery is how often a cell looks for new ones. A backup from before it has looked is doubted.
	gapsEvery = 5 * time.Second
	// mendEvery is how often it looks for memos of restrictions that cannot be read.
	mendEvery = time.Hour
)

// A doubt is when a restore found that memos may be lost.
type doubt struct {
	Era  uint64
	Time time.Time
}

// shared returns what a shared entry holds, which is nothing if there is none.
func shared[T any](ctx context.Context, n *Newsroom, key string) (v T, e intake.Entry, err error) {
	e, err = n.node.Get(ctx, key)
	if err == nil && e.Value != nil {
		err = json.Unmarshal(e.Value, &v)
	}
	return v, e, err
}

// noteDoubt saves that the present era began in doubt, unless that is saved.
func (n *Newsroom) noteDoubt(ctx context.Context, why string) error {
	last, e, err := shared[doubt](ctx, n, doubtKey)
	if err != nil || last.Era == n.node.Era() {
		return err
	}
	n.cfg.Log.Warn("this cell was restored, and cannot learn all that was taken away since its backup. So no codename "+
		"brings back what it had: docs/restore.md says what to do", "why", why)
	restore, _, err := n.lastRestore(ctx)
	if err != nil {
		return err
	}
	if restore.Era != n.node.Era() { // it has yet to be saved
		restore.Time = n.clock()
	}
	value, _ := json.Marshal(doubt{n.node.Era(), restore.Time}) // it always encodes
	err = n.node.Swap(ctx, intake.Entry{Key: doubtKey, Value: value, Version: e.Version})
	if raced(err) {
		return n.noteDoubt(ctx, why)
	}
	return err
}

// doubtNoArchive notes a doubt if a cell that has just been restored has no archive.
func (n *Newsroom) doubtNoArchive(ctx context.Context) error {
	if n.HasArchive() {
		return nil
	}
	return n.noteDoubt(ctx, "it has no folder or bucket to keep memos in")
}

// doubtGaps notes a doubt if the cell has just been restored, and the archive has a gap that its backup had not seen.
func (n *Newsroom) doubtGaps(ctx context.Context) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	seen, _, err := shared[[]int](ctx, n, gapsKey)
	if err != nil {
		return err
	}
	gaps, err := n.archive.Gaps(ctx)
	if err != nil || !slices.ContainsFunc(gaps, func(gap int) bool { return !slices.Contains(seen, gap) }) {
		return err
	}
	return n.noteDoubt(ctx, "the folder or bucket has been lost since the backup")
}

// InDoubt reports that the present era began with a restore which may lack memos. It gives [ErrOtherArchive] if the
// archive has no mark, and so may be gone for good: a caller then takes the safe side, and does not wait.
func (n *Newsroom) InDoubt(ctx context.Context) (bool, error) {
	if err := n.doubtGaps(ctx); err != nil {
		return false, err
	}
	last, _, err := shared[doubt](ctx, n, doubtKey)
	return last.Era == n.node.Era(), err
}

// doubted returns the time up to which sources' choices may have been forgotten, or zero.
func (n *Newsroom) doubted(ctx context.Context) (time.Time, error) {
	if n.restored.IsZero() {
		return time.Time{}, nil
	}
	err := n.doubtGaps(ctx)
	if errors.Is(err, ErrOtherArchive) {
		return n.clock(), nil
	}
	last, _, unread := shared[doubt](ctx, n, doubtKey)
	return last.Time, errors.Join(err, unread)
}

// keepFillingGaps runs until ctx ends. The memos must have been heeded. The archive's probe tells of any failure.
func (n *Newsroom) keepFillingGaps(ctx context.Context) {
	var mended time.Time
	for ; n.HasArchive() && ctx.Err() == nil; sleep(ctx, gapsEvery) {
		if !n.node.Leads() {
			continue
		}
		n.fillGaps(ctx)
		if time.Since(mended) < mendEvery {
			continue
		}
		if err := n.mendRestrictions(ctx); err == nil {
			mended = time.Now()
		}
	}
}

// fillGaps leaves again the memos that the cell still knows of, if the archive has a new gap, or is its first.
func (n *Newsroom) fillGaps(ctx context.Context) error {
	seen, e, err := shared[[]int](ctx, n, gapsKey)
	if err != nil {
		return err
	}
	gaps, err := n.archive.Gaps(ctx)
	if err != nil || e.Value != nil && slices.Equal(gaps, seen) {
		return err
	}
	if err := n.repeatMemos(ctx); err != nil {
		return err
	}
	value, _ := json.Marshal(gaps) // it always encodes
	return n.node.Swap(ctx, intake.Entry{Key: gapsKey, Value: value, Version: e.Version})
}
