package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// surveyEvery is how often the whole log is listed (rule 5).
	surveyEvery = time.Minute
	// slowListing is how long confirmations may wait, as behind a survey, before that is trouble.
	slowListing = 5 * time.Second
	// alarmFor is how long a loss stays among the troubles. The next snapshot may have mended it before anyone has looked.
	alarmFor = time.Minute
)

// A lane is a run's work on one archive. Listings and confirmations share one goroutine, so that no listing is
// older than what the writer knows. Puts have their own, so that no listing holds one up: see segments.go.
type lane struct {
	run      *run
	in       archive
	wake     chan struct{}
	listings chan archivelog.Listing // for upkeep

	// These belong to keepConfirming.
	surveyed time.Time // zero if a survey is due
	resumed  bool
	previous archivelog.Object // the last that was confirmed

	// The rest are under the run's lock.
	writer    archivelog.Writer
	confirmed beat
	snapshot  uint64        // the beat of the one that is being stored, or zero
	took      time.Duration // the last segment
	leased    time.Time     // when the put of the last that was confirmed began
	failure   error         // since the last confirmation
	unrenewed error         // why the last snapshot failed
	unkempt   error         // why the last upkeep failed
	surveying int           // the tick at which the survey that is under way began, or zero
	pruned    uint64        // the snapshot before which nothing is left
	founding  bool          // no segment can be stored until the snapshot is
	forged    int
	lostAt    time.Time

	putting     int       // how many segments are on their way
	unconfirmed []stored  // what has arrived, in that order
	grown       int64     // bytes of segments since a snapshot was begun
	doubted     bool      // a survey is due: an archive that has failed may come back with less
	soundUntil  time.Time // see lag.go
}

func newLane(r *run, in archive) *lane {
	soundUntil, _ := r.reported.get()
	return &lane{
		run: r, in: in, writer: archivelog.NewWriter(in.keys.Revocations()), soundUntil: soundUntil,
		wake: make(chan struct{}, 1), listings: make(chan archivelog.Listing, 1),
	}
}

// with calls use under the run's lock, with the latest beat.
func (l *lane) with(use func(latest beat) error) error {
	l.run.mu.Lock()
	defer l.run.mu.Unlock()
	return use(l.run.latest)
}

func (l *lane) keepConfirming() {
	for ctx := l.run.ctx; ctx.Err() == nil; {
		select {
		case <-l.wake:
			l.note(l.surveyAndConfirm(ctx))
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
	r.metrics.troubles.Inc()
	r.mu.Lock()
	first := l.failure == nil
	l.failure = err
	l.doubted = true
	r.announce()
	r.mu.Unlock()
	if first {
		r.cfg.Log.Warn("an archive does not take the cell's log", "archive", l.in.String(), "why", err)
	}
}

// surveyAndConfirm makes whichever listings are due.
func (l *lane) surveyAndConfirm(ctx context.Context) error {
	if !l.resumed {
		if err := l.resume(ctx); err != nil {
			return err
		}
	}
	r := l.run
	r.mu.Lock()
	doubted := l.doubted
	l.doubted = false
	r.mu.Unlock()
	if doubted || l.surveyed.IsZero() || time.Since(l.surveyed) >= surveyEvery {
		if err := l.survey(ctx); err != nil {
			return err
		}
	}
	r.mu.Lock()
	l.advance()
	arrived := slices.Clone(l.unconfirmed)
	r.mu.Unlock()
	if len(arrived) == 0 {
		return nil
	}
	return l.confirm(ctx, arrived)
}

// resume lists only the log's end, so that a new leader's segments need not wait for its survey.
func (l *lane) resume(ctx context.Context) error {
	l.run.mu.Lock()
	era := l.run.latest.History.Era
	oldest := l.run.tail.oldest
	l.run.mu.Unlock()
	listing, err := l.in.listEnd(ctx, era, oldest)
	if err != nil {
		return err
	}
	l.resumed = true
	return l.with(func(latest beat) error {
		defer l.advance()
		return l.writer.Resume(latest.History, listing)
	})
}

// confirm lists what could overtake the objects that have been put. That is the fence. The listing also reaches back to
// the last confirmation, so that an archive which has been emptied or put back confirms nothing more until it is mended.
func (l *lane) confirm(ctx context.Context, arrived []stored) error {
	var starts []string
	l.with(func(beat) error {
		for _, s := range arrived {
			starts = append(starts, l.writer.Tail(s.last).Prefix())
		}
		return nil
	})
	patience := surveyPatience // a run's first reaches back to the start
	if l.previous.Last {
		starts = append(starts, l.previous.Prefix())
		patience = requestPatience
	}
	listing, err := l.in.listWithin(ctx, slices.Min(starts), patience)
	if err == nil && l.previous.Last && !slices.Contains(listing.Objects, l.previous) {
		err = l.survey(ctx)
	}
	if err != nil {
		return err
	}
	return l.with(func(latest beat) (failure error) {
		l.unconfirmed = slices.Delete(l.unconfirmed, 0, len(arrived))
		for _, s := range arrived {
			err := l.confirmOne(latest, s, listing)
			l.endSnapshot(s.last, err)
			failure = cmp.Or(failure, err)
		}
		l.run.announce()
		if failure == nil {
			l.advance()
		}
		return failure
	})
}

// confirmOne takes the listing that followed an object's put. The caller has the lock.
func (l *lane) confirmOne(latest beat, s stored, listing archivelog.Listing) error {
	// The archive may have been away between two parts.
	if slices.ContainsFunc(s.last.Parts(), func(o archivelog.Object) bool { return !slices.Contains(listing.Objects, o) }) {
		listing.Objects = slices.DeleteFunc(slices.Clone(listing.Objects), func(o archivelog.Object) bool { return o == s.last })
	}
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
	l.vouch(s)
	if s.last.Snapshot() {
		l.surveyed = time.Time{} // which leads to pruning
		signal(l.wake)
		return nil
	}
	l.took = time.Since(s.began)
	return nil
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
	listing, err := l.in.listWithin(ctx, "", surveyPatience)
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
	if !errors.Is(l.writer.Trouble(), archivelog.ErrIncomplete) {
		return
	}
	l.soundUntil = time.Time{}
	if l.confirmed.revision == 0 {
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
	case (l.lags() || l.trails()) && l.failure != nil:
		return fmt.Sprintf("%v lacks the cell's latest writes, so a recovery from it would lose them: %.300v", l.in, l.failure.Error())
	case l.lags():
		return fmt.Sprintf("%v lacks the cell's latest writes, so a recovery from it would lose them: it is slow, or is being sent a snapshot", l.in)
	case l.lag() >= slowListing:
		return fmt.Sprintf("%v is slow to list the cell's log, so receipts and deletions wait", l.in)
	case !l.lostAt.IsZero() && time.Since(l.lostAt) < alarmFor:
		return fmt.Sprintf("%v had lost or damaged part of the cell's log, which is written again: find out why", l.in)
	case l.forged > 0:
		return fmt.Sprintf("%v has %d objects in %s that no key of this cell's made, and a recovery would refuse it: move them away", l.in, l.forged, l.in.keys.Folder())
	case l.unrenewed != nil || l.unkempt != nil:
		return fmt.Sprintf("%v keeps what has been deleted: %.300v", l.in, cmp.Or(l.unrenewed, l.unkempt).Error())
	}
	return ""
}
