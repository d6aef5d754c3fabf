package store

// One fault may not lose a confirmed write. In a cell a second node has it. A lone node waits for its archives instead.

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/wick/internal/service/store/archiver"
)

// Log returns the node's part in its cell's log.
func (s *Store) Log() *archiver.Archiver { return s.archiver }

// settle waits until a saved group may be confirmed, and returns the outcome of its commits. It takes the revision of the tenure's
// latest change, since a step that only reads need not wait for the archives' next beat. Taking a shard counts as a change.
func (s *Store) settle(tenure context.Context, g *group, changed int64) error {
	if !slices.ContainsFunc(g.commits, func(c commit) bool { return c.shard != nil && c.timed == nil }) {
		return nil
	}
	if s.archiver.AwaitArchives(s.ctx, changed) != nil || s.archiver.AwaitLease(tenure, g.revision) != nil {
		return ErrLost
	}
	if changed == g.revision {
		s.settling.Store(int64(time.Since(g.savedAt)))
	}
	return nil
}

// Settling returns how long the latest change waited to be confirmed, once it was saved. Only a lone node's wait for long.
func (s *Store) Settling() time.Duration { return time.Duration(s.settling.Load()) }

// Time returns how long an empty commit takes to be saved. It leaves out any wait for an archive, which says nothing of the load.
func (sh *Shard) Time(ctx context.Context) (time.Duration, error) {
	took := make(chan time.Duration, 1)
	ended := make(chan error, 1)
	c := commit{done: func(err error) { ended <- err }, timed: func(d time.Duration) { took <- d }}
	if err := sh.tenure.enqueue(sh, c); err != nil {
		return 0, err
	}
	select {
	case d := <-took:
		return d, nil
	case err := <-ended:
		if err != nil {
			return 0, err
		}
		return <-took, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// Swap is that of [Spool], and waits as a commit does.
func (s *Store) Swap(ctx context.Context, c Change, revision int64, instead ...Entry) error {
	if err := s.Spool.Swap(ctx, c, revision, instead...); err != nil {
		return err
	}
	saved := s.replica.Revision()
	err := s.archiver.AwaitArchives(ctx, saved)
	if err == nil {
		err = s.archiver.AwaitLease(ctx, saved)
	}
	if err != nil {
		return errors.Join(ErrUnknown, err)
	}
	return nil
}
