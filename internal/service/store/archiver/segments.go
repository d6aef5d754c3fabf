package archiver

// This file puts a lane's segments and snapshots. It waits for no listing: lane.go confirms them afterwards.

import (
	"cmp"
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// partGap spreads a snapshot that nothing waits for, so that it takes no processor from the replies: 2 GiB take a minute or two.
	partGap = 100 * time.Millisecond
	// putsAtOnce keeps a distant archive's round trips from holding up one that a barrier, or a recovered cell, does wait for.
	putsAtOnce = 4
	// A part is tried again for retryPartFor, so that a short outage does not undo the parts beside it.
	retryPartFor = time.Minute
	// An archive on this machine may share the spool's disk. It gets a snapshot once its segments have leastRenewed, and twice the spool.
	leastRenewed = 64 << 20
	// A slow archive has up to mostAhead segments in hand, while they are small. Each repeats those before it, and would slow a narrow link further.
	mostAhead    = 5
	largestAhead = 128 << 10
	// Segments go on for an hour while listings fail.
	mostUnconfirmed = int(time.Hour / archivelog.BeatEvery)
)

// stored is the outcome of putting a snapshot's or a segment's parts.
type stored struct {
	beat  beat
	last  archivelog.Object
	size  int64
	began time.Time // of the last part's put
	ended time.Time
	err   error
}

// advance begins to put whatever the latest beat makes due. The caller has the lock.
func (l *lane) advance() {
	r := l.run
	if r.ctx.Err() != nil {
		return
	}
	extends := l.writer.Extends(r.tail.oldest)
	ahead := l.putting < mostAhead && !l.in.Local() && l.failure == nil && r.tail.size <= largestAhead
	if (l.putting == 0 || ahead) && len(l.unconfirmed) < mostUnconfirmed {
		l.beginSegment(r.latest)
	}
	// What is on its way may yet bring the chain up to the changes that are kept.
	if l.snapshot == 0 && (extends || l.putting == 0 && len(l.unconfirmed) == 0) {
		l.beginSnapshot(r.latest, extends)
	}
}

// end returns the beat at which the archive's chain ends, with what has yet to be confirmed. The caller has the lock.
func (l *lane) end() uint64 {
	end := l.writer.Head()
	for _, s := range l.unconfirmed {
		if s.last.From <= end {
			end = max(end, s.last.Beat.Number)
		}
	}
	return end
}

// beginSegment starts one if it is due. The caller has the lock.
func (l *lane) beginSegment(b beat) {
	r := l.run
	o, due := l.writer.Segment(b.History, b.Time, r.tail.oldest)
	o.From = l.end()
	if !due || o.From >= o.Beat.Number {
		return
	}
	l.putting++
	changes := each(r.tail.since(o.From))
	r.tasks.Go(func() { l.takeStored(o, l.store(r.ctx, o, b, 0, changes)) })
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
	if used, _ := r.replica.Usage(); l.in.Local() && l.grown > max(leastRenewed, 2*used) {
		l.writer.Renew(l.confirmed.History.Last)
	}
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
	r.tasks.Go(func() { l.takeStored(o, l.store(r.ctx, o, b, gap, r.replica.Snapshot(r.ctx, b.revision))) })
}

// takeStored passes an object on to be confirmed. After a failure, the next try comes with the next beat.
func (l *lane) takeStored(o archivelog.Object, s stored) {
	l.note(s.err)
	l.run.mu.Lock()
	defer l.run.mu.Unlock()
	if !o.Snapshot() {
		l.putting--
		l.grown += s.size
	}
	if s.err != nil {
		l.endSnapshot(o, s.err)
		return
	}
	if o.From <= l.end() {
		l.vouch(s)
	}
	l.unconfirmed = append(l.unconfirmed, s)
	signal(l.wake)
	l.advance()
}

// endSnapshot lets the next begin, if o is one. The caller has the lock.
func (l *lane) endSnapshot(o archivelog.Object, err error) {
	if o.Snapshot() {
		l.snapshot = 0
		l.founding = false
		l.unrenewed = err
	}
}

// store puts the last part once all the others are stored (rule 8). Those go several at a time, with a gap after each.
func (l *lane) store(ctx context.Context, o archivelog.Object, b beat, gap time.Duration, changes iter.Seq2[archivelog.Change, error]) stored {
	others, putting := errgroup.WithContext(ctx)
	others.SetLimit(putsAtOnce)
	s := stored{beat: b}
	var last archivelog.Part
	for part, err := range l.in.keys.Seal(o, b.History, changes) {
		if err != nil || putting.Err() != nil {
			return stored{err: cmp.Or(others.Wait(), err, ctx.Err())}
		}
		s.size += int64(len(part.Body))
		if part.Last {
			last = part
			break
		}
		others.Go(func() error { return l.putPart(putting, part) })
		sleep(putting, gap)
	}
	if err := others.Wait(); err != nil {
		return stored{err: err}
	}
	s.last = last.Object
	s.began = time.Now()
	s.err = l.putPart(ctx, last)
	s.ended = time.Now()
	return s
}

// putPart tries an object's only part once, since a later beat's will replace it.
func (l *lane) putPart(ctx context.Context, part archivelog.Part) error {
	for paused := time.Duration(0); ; paused += archivelog.BeatEvery {
		err := l.in.put(ctx, l.in.keys.Name(part.Object), part.Body)
		if err == nil || ctx.Err() != nil || part.Last && part.Part == 0 || paused >= retryPartFor {
			return err
		}
		l.note(err)
		sleep(ctx, archivelog.BeatEvery)
	}
}
