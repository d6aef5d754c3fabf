package archiver

// A write is confirmed only if an archive has it, or under an [archivelog.Lease]. A cell that meets a claim commits
// a last beat, after which no node confirms, and stores that for the recovery. So a cell that is replaced loses nothing.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// renewEvery is how often a node whose lease has lapsed asks again.
const renewEvery = 25 * time.Millisecond

// grantMethod is answered only by the leader.
const grantMethod peer.Method[peer.None, archivelog.Grant] = "wick.lease/1"

type lease struct {
	mu      sync.Mutex
	held    archivelog.Lease
	vouched func() bool // nil if there is no network to object
}

func (l *lease) with(use func(*archivelog.Lease)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	use(&l.held)
}

func (l *lease) holds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	vouched := l.vouched == nil || l.vouched()
	return l.held.Holds(time.Now(), vouched)
}

// HeedNetwork takes the network's word, for [archivelog.Lease.Holds]. That must not wait.
func (a *Archiver) HeedNetwork(vouched func() bool) {
	a.lease.with(func(*archivelog.Lease) { a.lease.vouched = vouched })
}

// AwaitLease returns once a write that this node has seen saved at a revision may be confirmed. ctx bounds only the wait.
func (a *Archiver) AwaitLease(ctx context.Context, revision int64) error {
	for asked := false; len(a.archives) > 0; asked = true {
		rec, _, err := a.read()
		if err != nil {
			return err
		}
		if r := a.run.Load(); a.lease.holds() || rec.Kept > revision || r != nil && r.kept() > revision {
			break
		}
		if asked && !sleep(ctx, renewEvery) || a.ctx.Err() != nil {
			return cmp.Or(a.Refusal(), ctx.Err(), replica.ErrStopped)
		}
		a.renew(ctx)
	}
	return a.Refusal()
}

func (a *Archiver) renew(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, archivelog.LeaseFor)
	defer cancel()
	asked := time.Now()
	if g, err := askLeader(ctx, a, grantMethod, a.serveGrant); err == nil {
		a.lease.with(func(l *archivelog.Lease) { l.Take(g, asked) })
	}
}

func (a *Archiver) serveGrant(context.Context, peer.None) (g archivelog.Grant, _ error) {
	r := a.run.Load()
	if r == nil || r.ctx.Err() != nil {
		return g, peer.ErrNotReady
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		g.Left = max(g.Left, time.Until(l.leased.Add(archivelog.LeaseFor)))
	}
	// One slow try may be a pause of this node's own.
	g.Down = !slices.ContainsFunc(r.lanes, func(l *lane) bool { return l.failure == nil && !l.trails() && l.slow < 2 })
	return g, nil
}

// handOver follows a run that has met a claim. If it fails, the refusal is still committed, and the last second is lost.
func (r *run) handOver() {
	ctx, cancel := context.WithTimeout(r.replica.Context(), archivelog.Outwait)
	defer cancel()
	var last record
	_, err := r.amend(ctx, func(rec *record) bool {
		if rec.Run != r.id {
			return false
		}
		rec.Refusal = refusalOf(archivelog.ErrSuperseded, *r.claimedIn.Load())
		rec.History = rec.History.Next(r.id)
		rec.Time = r.cfg.Now()
		last = *rec
		return true
	})
	if last.Run != r.id || err != nil && !isRefusal(err) || !r.followTo(ctx, last) {
		return
	}
	var storing sync.WaitGroup
	r.mu.Lock()
	for _, l := range r.lanes {
		if segment, due := l.writer.LastSegment(last.History, last.Time, r.tail.oldest); due {
			changes := each(r.tail.since(segment.From))
			storing.Go(func() { l.store(ctx, segment, beat{record: last}, 0, changes) })
		}
	}
	r.mu.Unlock()
	storing.Wait()
}

// followTo takes the changes up to a beat of this run's, and reports whether it came.
func (r *run) followTo(ctx context.Context, last record) bool {
	errReached := errors.New("reached")
	var changes []archivelog.Change
	return errReached == r.replica.Follow(ctx, r.latest.revision+1, func(c archivelog.Change) { changes = append(changes, c) }, func(e replica.Entry) error {
		rec, err := parseRecord(e.Value)
		if err != nil || rec.Run != r.id {
			return errDeposed
		}
		if rec.History != last.History {
			return nil
		}
		r.take(beat{record: rec, revision: e.Revision}, changes)
		return errReached
	})
}
