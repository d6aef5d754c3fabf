package archiver

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

const (
	// beatPatience is how long a beat's commit may take. The run then ends, since the beat is in doubt.
	beatPatience = 30 * time.Second
	// An early beat comes at least earlyGap after the last, and earlyShare times as long after as that took to store.
	earlyGap   = 50 * time.Millisecond
	earlyShare = 3
)

var errDeposed = errors.New("another node leads")

// A beat is a record that has been committed.
type beat struct {
	record
	revision int64
	proposed time.Time // just before its commit; zero in another run's
}

// A run is one stretch in which a node writes the log. It outlasts a change of term, unless another node leads (rules 3 and 4).
type run struct {
	*Archiver
	id    uint64
	ctx   context.Context
	end   context.CancelCauseFunc
	tasks sync.WaitGroup
	lanes []*lane
	local bool          // no provider sees the beats, so a lone node's may come early
	hurry chan struct{} // asks for one that does

	claimedIn atomic.Pointer[archive] // one that has shown a later claim

	mu       sync.Mutex // for the rest, and for the lanes'
	tail     *tail      // which ends at latest
	latest   beat
	proposed map[uint64]time.Time // of the beats that have yet to be taken
	wanted   int64                // the latest revision that has been waited for
	changed  chan struct{}        // closed and replaced when a waiter should look again
}

// lead makes one run, and returns why it ended.
func (a *Archiver) lead() error {
	r := &run{Archiver: a, id: rand.Uint64() | 1, hurry: make(chan struct{}, 1), changed: make(chan struct{}), proposed: map[uint64]time.Time{}}
	r.ctx, r.end = context.WithCancelCause(a.ctx)
	r.local = !slices.ContainsFunc(a.archives, func(in archive) bool { return !in.Local() })
	for _, in := range a.archives {
		r.lanes = append(r.lanes, newLane(r, a.withDetour(in)))
	}
	r.tasks.Go(func() { r.end(r.keepBeating()) })
	a.run.Store(r)
	defer a.run.Store(nil)
	for r.ctx.Err() == nil {
		_, changed := a.replica.Leader()
		if !a.replica.Leading() {
			r.end(errDeposed)
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
		}
	}
	r.tasks.Wait()
	if errors.Is(context.Cause(r.ctx), archivelog.ErrSuperseded) {
		r.handOver()
	}
	return context.Cause(r.ctx)
}

// keepBeating commits a beat each second, and early ones when it is asked to.
func (r *run) keepBeating() error {
	if _, err := r.replica.AsOfNow(r.ctx); err != nil {
		return err
	}
	rec, revision, err := r.read()
	if err != nil {
		return err
	}
	rec.Run = r.id
	rec.Ticks = 0
	last := beat{record: rec, revision: revision}
	last, err = r.commit(last, true)
	if err != nil {
		return err
	}
	from := last.revision
	if _, err := r.replica.Beat(rec.Kept); rec.Kept != 0 && err == nil { // so a new leader needs no snapshot (rule 7)
		from = rec.Kept
	}
	r.tasks.Go(func() { r.end(r.follow(from)) })

	tick := time.NewTicker(archivelog.BeatEvery)
	defer tick.Stop()
	var early <-chan time.Time
	for began := time.Now(); err == nil; {
		onTime := false
		select {
		case <-tick.C:
			onTime = true
		case <-early:
		case <-r.hurry:
			if early == nil && r.isWanted(last) {
				early = time.After(time.Until(began.Add(r.earlyGap())))
			}
			continue
		case <-r.ctx.Done():
			return nil
		}
		early = nil
		began = time.Now()
		last, err = r.commit(last, onTime)
	}
	return err
}

func (r *run) commit(last beat, onTime bool) (next beat, err error) {
	next = last
	next.Time = r.cfg.Now()
	if kept := r.kept(); kept != 0 {
		next.Kept = kept
	}
	if onTime {
		next.Ticks++
	}
	r.mu.Lock()
	r.proposed[last.History.Last+1] = time.Now()
	var writers []archivelog.Writer
	for _, l := range r.lanes {
		writers = append(writers, l.writer)
	}
	r.mu.Unlock()
	next.Members = r.replica.Addresses()
	next.Archives = namesOf(r.archives)
	next.Folders = foldersOf(r.archives)
	next.History = last.History.Next(r.id, writers...)
	ctx, cancel := context.WithTimeout(r.ctx, beatPatience)
	defer cancel()
	// A change of term drops a commit, or only its answer. Of the tries at one beat, just one can succeed.
	conflict := false
	err = r.replica.Persist(ctx, func(ctx context.Context) (err error) {
		if !r.replica.Leading() {
			return errDeposed
		}
		next.revision, err = r.replica.CommitBeat(ctx, next.encode(), last.revision)
		conflict = errors.Is(err, replica.ErrConflict)
		if conflict {
			return nil
		}
		return err
	})
	if err != nil || !conflict {
		return next, err
	}
	rec, revision, err := r.read()
	if err == nil && rec.History != next.History {
		err = replica.ErrConflict
	}
	next.revision = revision
	return next, err
}

// follow gathers the changes from the beat of a revision on. It starts the lanes at this run's first beat.
func (r *run) follow(from int64) error {
	var changes []archivelog.Change
	started := false
	return r.replica.Follow(r.ctx, from, func(c archivelog.Change) { changes = append(changes, c) }, func(e replica.Entry) error {
		rec, err := parseRecord(e.Value)
		if err == nil && started && (rec.Run != r.id || rec.Refusal != refusal{}) {
			err = errDeposed
		}
		if err != nil {
			return err
		}
		r.take(beat{record: rec, revision: e.Revision}, changes)
		changes = nil
		if rec.Run == r.id && !started {
			started = true
			for _, l := range r.lanes {
				r.tasks.Go(l.keepConfirming)
				r.tasks.Go(l.keepUp)
			}
		}
		return nil
	})
}

// take adds a beat, and the changes that led up to it.
func (r *run) take(b beat, changes []archivelog.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tail == nil {
		r.tail = newTail(b.History.Last)
	}
	r.tail.add(b.History.Last, changes)
	if b.Run != r.id {
		return
	}
	b.proposed = r.proposed[b.History.Last]
	delete(r.proposed, b.History.Last)
	r.latest = b
	archived := uint64(math.MaxUint64)
	held := uint64(math.MaxUint64)
	for _, l := range r.lanes {
		archived = min(archived, l.confirmed.History.Last)
		l.advance()
		if l.snapshot != 0 && l.snapshot >= l.confirmed.History.Last {
			held = min(held, l.snapshot)
		}
		signal(l.wake)
	}
	r.tail.trim(archived, held)
	r.announce()
}

// announce wakes the waiters. The caller has the lock.
func (r *run) announce() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// kept returns the revision of the oldest beat that an archive which keeps up has confirmed, or of the latest that any has.
func (r *run) kept() (revision int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		revision = max(revision, l.confirmed.revision)
	}
	for _, l := range r.lanes {
		if !l.trails() && l.confirmed.revision != 0 {
			revision = min(revision, l.confirmed.revision)
		}
	}
	return revision
}

func (r *run) earlyGap() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	gap := earlyGap
	for _, l := range r.lanes {
		if !l.trails() {
			gap = max(gap, earlyShare*l.took)
		}
	}
	return gap
}

// isWanted reports whether someone waits for a beat after the last.
func (r *run) isWanted(last beat) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wanted >= last.revision
}

func (r *run) trouble() string {
	var troubles []string
	if why := r.leaseTrouble(); why != "" {
		troubles = append(troubles, why)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		if why := l.trouble(); why != "" {
			troubles = append(troubles, why)
		}
	}
	return strings.Join(troubles, "; ")
}

func (r *run) mostLag() (most time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		most = max(most, l.lag())
	}
	return most
}
