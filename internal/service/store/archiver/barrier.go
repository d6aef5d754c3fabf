package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

// barrierPatience is how long a barrier waits for an archive that is slow, or for a leader.
const barrierPatience = 15 * time.Second

// ErrDown means that some archive has not confirmed.
var ErrDown = errors.New("an archive does not have the latest writes")

// barrierMethod is answered by the leader, with why the barrier failed, or nothing.
const barrierMethod peer.Method[peer.None, string] = "wick.archived/1"

// Archived waits until every archive has confirmed a beat that was committed after the call began (rule 11).
func (a *Archiver) Archived(ctx context.Context) error {
	switch {
	case a.origin.Rehearsal:
		return fmt.Errorf("%w: this spool is a rehearsal's, and writes to none", ErrDown)
	case len(a.archives) == 0:
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, barrierPatience)
	defer cancel()
	for {
		why, err := askLeader(waiting, a, barrierMethod, a.serveBarrier)
		switch {
		case a.ctx.Err() != nil:
			return cmp.Or(a.Refusal(), replica.ErrStopped)
		case err == nil && why == "":
			return nil
		case err == nil:
			return fmt.Errorf("%w: %s", ErrDown, why)
		case !sleep(waiting, pollEvery):
			return cmp.Or(ctx.Err(), fmt.Errorf("%w: %s", ErrDown, cmp.Or(a.Trouble(), "no leader has confirmed them in time")))
		}
	}
}

// askLeader gives up when the leader changes, since one that is paused would never answer.
func askLeader[Out any](ctx context.Context, a *Archiver, m peer.Method[peer.None, Out], here func(context.Context, peer.None) (Out, error)) (Out, error) {
	address, changed := a.replica.Leader()
	if a.replica.Leading() || address == "" {
		return here(ctx, peer.None{})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-changed:
		case <-a.ctx.Done():
		case <-ctx.Done():
		}
		cancel()
	}()
	return m.Ask(ctx, a.replica.Peers().Apart(address), peer.None{})
}

func (a *Archiver) serveBarrier(ctx context.Context, _ peer.None) (why string, err error) {
	r := a.run.Load()
	if r == nil {
		return "", peer.ErrNotReady
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	if _, err := a.replica.AsOfNow(ctx); err != nil {
		return "", err
	}
	err = r.await(ctx, a.replica.Revision(), func(l *lane) bool {
		if l.trails() && l.failure != nil {
			why = l.trouble()
		}
		return why != ""
	})
	return why, err
}

// Alone reports whether this node's disk would be the only one to have a write, and there is an archive to be the second.
func (a *Archiver) Alone() bool { return len(a.archives) > 0 && a.replica.Lone() }

// AwaitArchives holds a lone node's write back until each archive has it, or is down. One that is only slow is waited for (rule 12).
func (a *Archiver) AwaitArchives(ctx context.Context, revision int64) error {
	for a.Alone() && a.ctx.Err() == nil {
		if r := a.run.Load(); r != nil && r.await(ctx, revision, (*lane).isDown) == nil {
			return nil
		}
		if !sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	if a.Alone() {
		return cmp.Or(a.Refusal(), replica.ErrStopped)
	}
	return nil
}

// await returns nil once each lane has confirmed a beat after a revision, or is excused. That is asked under the lock.
func (r *run) await(ctx context.Context, revision int64, excused func(*lane) bool) error {
	for r.ctx.Err() == nil {
		r.mu.Lock()
		waits := false
		for _, l := range r.lanes {
			if l.confirmed.revision <= revision && !excused(l) {
				waits = true
			}
		}
		r.wanted = max(r.wanted, revision)
		changed := r.changed
		r.mu.Unlock()
		if !waits {
			return nil
		}
		if r.local && r.replica.Lone() {
			signal(r.hurry)
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return peer.ErrNotReady
}
