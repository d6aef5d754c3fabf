package archiver

// A write is confirmed only if every archive has it, or under an [archivelog.Lease]. A cell that meets a claim commits
// a last beat, after which no node confirms, and stores that for the recovery. So a cell that is replaced loses nothing.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

const (
	// renewEvery is how often a node whose lease has lapsed asks again.
	renewEvery = 25 * time.Millisecond
	// lapseWarning is how long a write waits for a lease before the node's log says so, and how seldom it says so again.
	lapseWarning = 10 * time.Second
)

const grantMethod peer.Method[peer.None, archivelog.Grant] = "wick.lease/1"

type lease struct {
	mu      sync.Mutex
	held    archivelog.Lease
	listed  []time.Time      // by archive, for [archivelog.Lease.Listed]
	network func() time.Time // nil until there is one
	warned  time.Time
}

// with calls use under the lock.
func (l *lease) with(use func(held *archivelog.Lease, heardSince time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var heardSince time.Time
	if l.network != nil {
		heardSince = l.network()
	}
	use(&l.held, heardSince)
}

func (l *lease) holds(revision int64) (holds bool) {
	l.with(func(held *archivelog.Lease, heardSince time.Time) {
		holds = held.Holds(revision, time.Now(), heardSince)
	})
	return holds
}

// wantsClearing reports that the node hears the authorities, and that their word is not yet enough.
func (l *lease) wantsClearing() (wants bool) {
	l.with(func(held *archivelog.Lease, heardSince time.Time) {
		wants = !heardSince.IsZero() && !held.IsCleared(heardSince)
	})
	return wants
}

// awaited says what a lease that does not hold waits for.
func (l *lease) awaited() string {
	if l.wantsClearing() {
		return "every archive to show that no restore came while the cell was stopped or cut off. " + replica.OrVouch
	}
	return "every archive, or most authorities"
}

func (l *lease) isWarningDue() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := time.Since(l.warned) >= lapseWarning
	if due {
		l.warned = time.Now()
	}
	return due
}

// HeedNetwork gives the [archivelog.Lease] its heardSince. That must not wait.
func (a *Archiver) HeedNetwork(heardSince func() time.Time) {
	a.lease.mu.Lock()
	defer a.lease.mu.Unlock()
	a.lease.network = heardSince
}

// AwaitLease returns once a write that this node has seen saved at a revision may be confirmed. ctx bounds only the wait.
func (a *Archiver) AwaitLease(ctx context.Context, revision int64) error {
	began := time.Now()
	for asked := false; len(a.archives) > 0; asked = true {
		if _, _, err := a.read(); err != nil {
			return err
		}
		if a.lease.holds(revision) {
			break
		}
		if asked && !sleep(ctx, renewEvery) || a.ctx.Err() != nil {
			return cmp.Or(a.Refusal(), ctx.Err(), replica.ErrStopped)
		}
		if time.Since(began) >= archivelog.LeaseFor && a.lease.isWarningDue() {
			a.cfg.Log.Warn("confirming nothing, since a restore may have replaced this cell", "waiting_for", a.lease.awaited())
		}
		a.borrow(ctx, func(ctx context.Context) (archivelog.Grant, error) {
			return askLeader(ctx, a, grantMethod, a.serveGrant)
		})
	}
	return a.Refusal()
}

func (a *Archiver) borrow(ctx context.Context, ask func(context.Context) (archivelog.Grant, error)) {
	ctx, cancel := context.WithTimeout(ctx, archivelog.LeaseFor)
	defer cancel()
	asked := time.Now()
	if g, err := ask(ctx); err == nil {
		a.lease.with(func(held *archivelog.Lease, _ time.Time) { held.Take(g, asked) })
	}
}

func (a *Archiver) serveGrant(context.Context, peer.None) (g archivelog.Grant, _ error) {
	if a.ctx.Err() != nil {
		return g, peer.ErrNotReady
	}
	if r := a.run.Load(); r != nil {
		r.renewLease()
	}
	a.lease.with(func(held *archivelog.Lease, heardSince time.Time) { g = held.Lend(time.Now(), heardSince) })
	return g, nil
}

// renewLease tells the leader's lease what the archives have confirmed.
func (r *run) renewLease() {
	var stored []time.Time
	var revisions []int64
	r.mu.Lock()
	for _, l := range r.lanes {
		stored = append(stored, l.leased)
		revisions = append(revisions, l.confirmed.revision)
	}
	r.mu.Unlock()
	r.lease.with(func(held *archivelog.Lease, _ time.Time) {
		held.Renew(stored...)
		held.Archived = max(held.Archived, slices.Min(revisions))
	})
}

// leaseTrouble says why the cell confirms nothing, once an archive has been away for as long as a lease lasts.
func (r *run) leaseTrouble() string {
	r.renewLease()
	if r.mostLag() < archivelog.LeaseFor || r.lease.holds(math.MaxInt64) {
		return ""
	}
	return "nothing is confirmed: it waits for " + r.lease.awaited()
}

// keepCleared has the lease cleared after each break, before an outage can make that impossible. That takes every archive,
// or any node that is cleared. Each is asked by itself, since any may hang.
func (a *Archiver) keepCleared() {
	keepTrying := func(try func()) {
		for sleep(a.ctx, pollEvery) {
			if a.lease.wantsClearing() {
				try()
				sleep(a.ctx, archivelog.BeatEvery)
			}
		}
	}
	a.lease.listed = make([]time.Time, len(a.archives))
	for i, in := range a.archives {
		in = a.withDetour(in)
		a.running.Go(func() { keepTrying(func() { a.lookForClaim(i, in) }) })
	}
	keepTrying(a.borrowFromAll)
}

// Vouch clears the lease on an operator's word, if he has named the present stretch of hearing the authorities.
func (a *Archiver) Vouch(stretch int64) (v replica.Vouched) {
	if r := a.run.Load(); r != nil {
		r.renewLease()
	}
	a.lease.with(func(held *archivelog.Lease, heardSince time.Time) {
		if !heardSince.IsZero() {
			v.Stretch = heardSince.UnixNano()
			v.Lasted = time.Since(heardSince)
		}
		if stretch != 0 && stretch == v.Stretch {
			held.Clear(heardSince)
		}
		v.Confirms = len(a.archives) == 0 || held.Holds(held.Archived, time.Now(), heardSince)
	})
	return v
}

// lookForClaim notes that an archive has nothing against this spool, once in each stretch. If it has, the leader stops the cell.
func (a *Archiver) lookForClaim(i int, in archive) {
	answered := false
	a.lease.with(func(_ *archivelog.Lease, heardSince time.Time) { answered = !a.lease.listed[i].Before(heardSince) })
	rec, _, err := a.read()
	if answered || err != nil {
		return
	}
	latest := archivelog.Object{Era: rec.History.Era, Keys: in.keys.Revocations(), Beat: archivelog.Beat{Number: rec.History.Last}}
	began := time.Now()
	listing, unlisted := in.listWithin(a.ctx, latest.Prefix(), requestPatience)
	rec, _, err = a.read()
	if cmp.Or(unlisted, err, rec.History.Check(listing)) == nil {
		a.lease.with(func(held *archivelog.Lease, heardSince time.Time) {
			a.lease.listed[i] = began
			held.Listed(heardSince, a.lease.listed...)
		})
	}
}

func (a *Archiver) borrowFromAll() {
	var asking sync.WaitGroup
	for _, address := range a.replica.OtherVoters() {
		asking.Go(func() {
			a.borrow(a.ctx, func(ctx context.Context) (archivelog.Grant, error) {
				return grantMethod.Ask(ctx, a.replica.Peers().Apart(address), peer.None{})
			})
		})
	}
	asking.Wait()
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
