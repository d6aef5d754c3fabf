package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// surveyEvery is how often the whole log is listed (rule 5).
	surveyEvery = time.Minute
	// mostLag is how far an archive may trail before that is trouble (rule 10).
	mostLag = 2 * archivelog.BeatEvery
	// alarmFor is how long a loss stays among the troubles. The next snapshot may have mended it before anyone has looked.
	alarmFor = time.Minute
	// partGap spreads a snapshot that nothing waits for, so that it takes no processor from the replies: 2 GiB take a minute or two.
	partGap = 100 * time.Millisecond
	// putsAtOnce keeps a distant archive's round trips from holding up one that a barrier, or a recovered cell, does wait for.
	putsAtOnce = 4
	// An archive on this machine may share the spool's disk. It gets a snapshot once its segments have leastRenewed, and twice the spool.
	leastRenewed = 64 << 20
	// Segments are put ahead only while the lane is at most mostAhead beats behind, and they are small. More would slow a narrow link further.
	mostAhead    = 5
	largestAhead = 1 << 20
)

// A lane is a run's work on one archive. Segments, listings and confirmations share one goroutine, so that
// no listing is older than what the writer knows. A snapshot's parts are put from another.
type lane struct {
	run      *run
	in       archive
	wake     chan struct{}
	put      chan stored             // a snapshot's outcome
	listings chan archivelog.Listing // for upkeep

	// These belong to keepStoring.
	surveyed time.Time         // zero if a survey is due
	previous archivelog.Object // the last that was confirmed
	grown    int64             // bytes of segments since a snapshot was begun

	// The rest are under the run's lock.
	writer    archivelog.Writer
	confirmed beat
	snapshot  uint64        // the beat of the one that is being stored, or zero
	took      time.Duration // the last segment
	slow      int           // how many in a row took too long to renew a lease
	leased    time.Time     // when the put of the last that was confirmed began
	failure   error         // since the last confirmation
	unrenewed error         // why the last snapshot failed
	unkempt   error         // why the last upkeep failed
	surveying int           // the tick at which the survey that is under way began, or zero
	storing   bool          // a segment is being put or confirmed
	pruned    uint64        // the snapshot before which nothing is left
	founding  bool          // no segment can be stored until the snapshot is
	forged    int
	lostAt    time.Time
}

// stored is the outcome of putting a snapshot's or a segment's parts.
type stored struct {
	beat  beat
	last  archivelog.Object
	size  int64
	began time.Time // of the last part's put
	err   error
}

func newLane(r *run, in archive) *lane {
	return &lane{
		run: r, in: in, writer: archivelog.NewWriter(in.keys.Revocations()),
		wake: make(chan struct{}, 1), put: make(chan stored, 1), listings: make(chan archivelog.Listing, 1),
	}
}

// with calls use under the run's lock, with the latest beat.
func (l *lane) with(use func(latest beat) error) error {
	l.run.mu.Lock()
	defer l.run.mu.Unlock()
	return use(l.run.latest)
}

func (l *lane) keepStoring() {
	for ctx := l.run.ctx; ctx.Err() == nil; {
		select {
		case <-l.wake:
			l.note(l.advance(ctx))
		case s := <-l.put:
			l.note(l.confirmSnapshot(ctx, s))
		case <-ctx.Done():
		}
	}
}

// note takes the outcome of a try. The next comes with the next beat.
func (l *lane) note(err error) {
	r := l.run
	if errors.Is(err, archivelog.ErrSuperseded) {
		r.claimedIn.Store(&l.in)
	}
	if isRefusal(err) {
		r.end(err)
	}
	if err == nil || r.ctx.Err() != nil {
		return
	}
	l.surveyed = time.Time{} // an archive that was away may come back with less
	r.metrics.troubles.Inc()
	r.mu.Lock()
	first := l.failure == nil
	l.failure = err
	r.announce()
	r.mu.Unlock()
	if first {
		r.cfg.Log.Warn("an archive does not take the cell's log", "archive", l.in.String(), "why", err)
	}
}

// advance stores whatever the latest beat makes due.
func (l *lane) advance(ctx context.Context) error {
	if l.surveyed.IsZero() || time.Since(l.surveyed) >= surveyEvery {
		if err := l.survey(ctx); err != nil {
			return err
		}
	}
	r := l.run
	used, _ := r.replica.Usage()
	r.mu.Lock()
	b := r.latest
	segment, due := l.writer.Segment(b.History, b.Time, r.tail.oldest)
	var changes []archivelog.Change
	if due {
		changes = r.tail.since(segment.From)
		l.storing = true
	}
	if l.snapshot == 0 {
		if l.in.Local() && l.grown > max(leastRenewed, 2*used) {
			l.writer.Renew(l.confirmed.History.Last)
		}
		l.beginSnapshot(b, due)
	}
	r.mu.Unlock()
	if !due {
		return nil
	}
	began := time.Now()
	s := l.store(ctx, segment, b, 0, each(changes))
	l.grown += s.size
	err := l.confirm(ctx, s)
	r.mu.Lock()
	defer r.mu.Unlock()
	l.storing = false
	l.took = time.Since(began)
	l.slow++
	if l.took < archivelog.LeaseFor/2 {
		l.slow = 0
	}
	return err
}

// putAhead puts a beat's segment while a slow archive still has an earlier one in hand, so that the log trails by one request and not three.
// It confirms nothing: to the rules it is a put that was given up, and came late. The caller has the lock.
func (l *lane) putAhead(b beat) {
	r := l.run
	if !l.storing || l.in.Local() || l.failure != nil || b.Ticks-l.confirmed.Ticks > mostAhead || r.tail.size > largestAhead || r.ctx.Err() != nil {
		return
	}
	writer := l.writer
	if segment, due := writer.Segment(b.History, b.Time, r.tail.oldest); due {
		changes := each(r.tail.since(segment.From))
		r.tasks.Go(func() { l.store(r.ctx, segment, b, 0, changes) })
	}
}

func each(changes []archivelog.Change) iter.Seq2[archivelog.Change, error] {
	return func(yield func(archivelog.Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}
}

// beginSnapshot starts one if it is due. The caller has the lock.
func (l *lane) beginSnapshot(b beat, atLeisure bool) {
	r := l.run
	o, due := l.writer.Snapshot(b.History, b.Time, r.tail.oldest)
	if !due {
		return
	}
	l.snapshot = b.History.Last
	l.grown = 0
	l.founding = !atLeisure
	gap := time.Duration(0)
	if atLeisure {
		gap = partGap
	}
	r.tasks.Go(func() { l.put <- l.store(r.ctx, o, b, gap, r.replica.Snapshot(r.ctx, b.revision)) })
}

// store puts the last part once all the others are stored (rule 8). Those go several at a time, with a gap after each.
func (l *lane) store(ctx context.Context, o archivelog.Object, b beat, gap time.Duration, changes iter.Seq2[archivelog.Change, error]) stored {
	others, putting := errgroup.WithContext(ctx)
	others.SetLimit(putsAtOnce)
	var last archivelog.Part
	var size int64
	for part, err := range l.in.keys.Seal(o, b.History, changes) {
		if err != nil || putting.Err() != nil {
			return stored{err: cmp.Or(others.Wait(), err, ctx.Err())}
		}
		size += int64(len(part.Body))
		if part.Last {
			last = part
			break
		}
		others.Go(func() error { return l.in.put(putting, l.in.keys.Name(part.Object), part.Body) })
		sleep(putting, gap)
	}
	if err := others.Wait(); err != nil {
		return stored{err: err}
	}
	return stored{b, last.Object, size, time.Now(), l.in.put(ctx, l.in.keys.Name(last.Object), last.Body)}
}

func (l *lane) confirmSnapshot(ctx context.Context, s stored) error {
	err := l.confirm(ctx, s)
	l.with(func(beat) error {
		l.snapshot = 0
		l.founding = false
		l.unrenewed = err
		return nil
	})
	if err == nil {
		l.surveyed = time.Time{} // which leads to pruning
		signal(l.wake)
	}
	return err
}

// confirm lists what could overtake an object that has been put. That is the fence. The listing also reaches back to
// the last confirmation, so that an archive which has been emptied or put back confirms nothing more until it is mended.
func (l *lane) confirm(ctx context.Context, s stored) error {
	if s.err != nil {
		return s.err
	}
	var from string
	l.with(func(beat) error {
		from = l.writer.Tail(s.last).Prefix()
		return nil
	})
	if l.previous.Last {
		from = min(from, l.previous.Prefix())
	}
	listing, err := l.in.list(ctx, from)
	if err == nil && l.previous.Last && !slices.Contains(listing.Objects, l.previous) {
		err = l.survey(ctx)
	}
	if err != nil {
		return err
	}
	return l.with(func(latest beat) error {
		if err := l.writer.Stored(latest.History, s.last, listing); err != nil {
			return err
		}
		if s.beat.revision >= l.confirmed.revision {
			l.confirmed = s.beat
			l.previous = s.last
		}
		if s.began.After(l.leased) {
			l.leased = s.began
		}
		l.failure = nil
		l.run.announce()
		return nil
	})
}

// survey lists the whole log, and puts the era's claim again if that is missing.
func (l *lane) survey(ctx context.Context) error {
	claim, err := l.surveyOnce(ctx)
	if errors.Is(err, archivelog.ErrUnclaimed) {
		err = l.in.put(ctx, claim, nil)
		if err == nil {
			_, err = l.surveyOnce(ctx)
		}
	}
	return err
}

func (l *lane) surveyOnce(ctx context.Context) (claim string, _ error) {
	l.with(func(latest beat) error {
		l.surveying = latest.Ticks
		return nil
	})
	listing, err := l.in.list(ctx, "")
	err = l.with(func(latest beat) error {
		l.surveying = 0
		if err != nil {
			return err
		}
		claim = latest.Claim
		l.forged = len(listing.Forged)
		defer l.noteLoss()
		return l.writer.Survey(latest.History, listing)
	})
	if err != nil {
		return claim, err
	}
	l.surveyed = time.Now()
	select {
	case <-l.listings: // upkeep has yet to take the last
	default:
	}
	l.listings <- listing
	return claim, nil
}

// noteLoss raises the alarm if the archive lacks something that it had. The caller has the lock.
func (l *lane) noteLoss() {
	if l.confirmed.revision == 0 || !errors.Is(l.writer.Trouble(), archivelog.ErrIncomplete) {
		return
	}
	if l.lostAt.IsZero() || time.Since(l.lostAt) > alarmFor {
		l.run.cfg.Log.Warn("an archive has lost part of the cell's log, and is sent a new snapshot", "archive", l.in.String())
	}
	l.run.metrics.troubles.Inc()
	l.lostAt = time.Now()
}

// lag is counted in beats, so that a node which wakes from a pause does not take its archives for down. The caller has the lock.
func (l *lane) lag() time.Duration {
	return time.Duration(max(l.run.latest.Ticks-l.confirmed.Ticks-1, 0)) * archivelog.BeatEvery
}

func (l *lane) trails() bool { return l.lag() >= mostLag }

// isDown reports whether an archive that trails is worse than slow: its last try failed, or it has no log to add to.
// A survey is given longer than other requests, but counts as failed when they would. The caller has the lock.
func (l *lane) isDown() bool {
	silent := l.surveying != 0 && time.Duration(l.run.latest.Ticks-l.surveying)*archivelog.BeatEvery >= requestPatience
	return l.trails() && (l.failure != nil || silent || l.founding)
}

// trouble is in words for an operator. The caller has the lock.
func (l *lane) trouble() string {
	switch {
	case l.trails() && l.failure != nil:
		return fmt.Sprintf("%v lacks the cell's latest writes, so a recovery from it would lose them: %.300v", l.in, l.failure.Error())
	case l.trails():
		return fmt.Sprintf("%v lacks the cell's latest writes, so a recovery from it would lose them: it is slow, or is being sent a snapshot", l.in)
	case !l.lostAt.IsZero() && time.Since(l.lostAt) < alarmFor:
		return fmt.Sprintf("%v had lost or damaged part of the cell's log, which is written again: find out why", l.in)
	case l.forged > 0:
		return fmt.Sprintf("%v has %d objects in %s that no key of this cell's made, and a recovery would refuse it: move them away", l.in, l.forged, l.in.keys.Folder())
	case l.unrenewed != nil || l.unkempt != nil:
		return fmt.Sprintf("%v keeps what has been deleted: %.300v", l.in, cmp.Or(l.unrenewed, l.unkempt).Error())
	}
	return ""
}
