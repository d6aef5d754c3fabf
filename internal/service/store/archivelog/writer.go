package archivelog

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// BeatEvery is fixed, so that an archive's provider cannot tell when sources write.
	BeatEvery = time.Second
	// SnapshotEvery bounds how long deleted data stays. A segment can straddle a snapshot, so that is two of these.
	SnapshotEvery = 20 * time.Minute
)

var (
	// ErrUnclaimed means that the archive lacks this era's claim. Put that, and survey again.
	ErrUnclaimed = errors.New("the archive lacks this cluster's claim")
	// ErrIncomplete means that the cell could not be recovered from this archive alone. The writer mends that.
	ErrIncomplete = errors.New("the archive lacks a whole copy of the log")
)

// A Writer is what one run of one leader knows of one archive. Each method's History is the latest that this run has
// committed. The caller confirms what it has stored in that order, and may give any of it up at any point.
type Writer struct {
	keys      uint64
	surveyed  bool
	resumed   bool   // and not yet surveyed
	base      Object // the snapshot at which the archive's chain begins
	head      uint64 // the beat at which it ends; zero if there is no chain
	confirmed uint64
	damaged   uint64 // the latest beat with an object that did not read back
	retired   uint64 // a snapshot up to this beat is to be replaced, however fresh
	// The latest beats given out, so that a put that fails is tried again on the beat.
	segment, snapshot uint64
	stopped           error
}

// NewWriter returns a writer under the keys that follow so many revocations.
func NewWriter(keys uint64) Writer { return Writer{keys: keys} }

// Survey takes a listing of the whole log. One comes before anything is confirmed, and later ones find what has been lost.
// After [ErrSuperseded] or [ErrBehind], the writer confirms no more.
func (w *Writer) Survey(h History, l Listing) error {
	if err := w.check(h, l); errors.Is(err, ErrBehind) {
		return err
	}
	w.resumed = false
	w.surveyed = l.claims(h.Era)
	if !w.surveyed {
		return cmp.Or(w.stopped, ErrUnclaimed)
	}
	links := chain(l.whole(func(o Object) bool {
		return o.Era == h.Era && o.Keys == w.keys && h.has(o.Beat) && o.Beat.Number > w.damaged
	}))
	w.head = reach(links)
	w.base = Object{}
	if len(links) > 0 {
		w.base = links[0]
	}
	return w.stopped
}

// Resume takes a listing from some beat on, before the first survey. If the log ends with a beat that the spool has, segments
// may follow that at once. A survey must still come before any is confirmed.
func (w *Writer) Resume(h History, l Listing) error {
	if err := w.check(h, l); err != nil {
		return err
	}
	if last := l.last(); last.Last && last.Era == h.Era && last.Keys == w.keys && h.has(last.Beat) {
		w.head = last.Beat.Number
		w.resumed = true
	}
	return nil
}

func (w *Writer) check(h History, l Listing) error {
	if w.stopped == nil {
		w.stopped = h.Check(l)
	}
	return w.stopped
}

// Damaged takes a listed part that did not pass [Keys.Verify]. If the chain may need it, a new snapshot replaces the chain.
func (w *Writer) Damaged(o Object) {
	if w.head == 0 || !o.sameChain(w.base) || o.Beat.Number < w.base.Beat.Number {
		return
	}
	w.damaged = max(w.damaged, o.Beat.Number)
	w.base = Object{}
	w.head = 0
}

// Renew makes a snapshot due before its time, and so the pruning of all up to a beat.
func (w *Writer) Renew(beat uint64) { w.retired = max(w.retired, beat) }

// Segment returns the segment to store next, if any. The caller still has every change since the beat numbered oldest.
func (w *Writer) Segment(h History, at time.Time, oldest uint64) (o Object, due bool) {
	if !w.Extends(oldest) || h.Last <= max(w.head, w.segment) {
		return o, false
	}
	w.segment = h.Last
	return Object{Era: h.Era, Keys: w.keys, Beat: h.beat(h.Last), From: w.head, Time: at.Unix()}, true
}

// LastSegment is [Writer.Segment] after [ErrSuperseded], for what the cell confirmed before it heard. The recovery waits for that.
func (w Writer) LastSegment(h History, at time.Time, oldest uint64) (o Object, due bool) {
	if errors.Is(w.stopped, ErrSuperseded) {
		w.stopped = nil
	}
	return w.Segment(h, at, oldest)
}

// Snapshot returns the snapshot to store next, if any. The caller must keep all later changes until it is stored.
func (w *Writer) Snapshot(h History, at time.Time, oldest uint64) (o Object, due bool) {
	// A snapshot from the future is of unknown age.
	fresh := at.Sub(time.Unix(w.base.Time, 0)).Abs() < SnapshotEvery && w.base.Beat.Number > w.retired
	if !w.ready() || fresh && !w.broken(oldest) || h.Last <= max(w.snapshot, w.damaged) {
		return o, false
	}
	w.snapshot = h.Last
	return Object{Era: h.Era, Keys: w.keys, Beat: h.beat(h.Last), Time: at.Unix()}, true
}

// Head returns the beat at which the archive's chain ends, or zero. A segment may begin later, where one that has been stored ends.
func (w Writer) Head() uint64 { return w.head }

// Extends reports whether segments can be added to that chain.
func (w Writer) Extends(oldest uint64) bool {
	return (w.surveyed || w.resumed) && w.stopped == nil && !w.broken(oldest)
}

func (w Writer) ready() bool { return w.surveyed && w.stopped == nil }

func (w Writer) broken(oldest uint64) bool { return w.head == 0 || w.head < oldest }

// Tail returns where the listing for [Writer.Stored] may begin: see [Object.Prefix].
func (w Writer) Tail(last Object) Object {
	return Object{Era: last.Era, Keys: last.Keys, Beat: Beat{Number: min(w.confirmed+1, last.Beat.Number)}}
}

// Stored takes a last part, and a listing from [Writer.Tail] on that began after every part was stored. That order is the
// fence. A restore stores its claim and then lists, and so does a rival with its own beat: one side must see the other.
func (w *Writer) Stored(h History, last Object, l Listing) error {
	if err := w.check(h, l); err != nil {
		return err
	}
	if !slices.Contains(l.Objects, last) || last.From > w.head || last.Beat.Number <= w.damaged {
		return ErrIncomplete
	}
	if last.Snapshot() && last.Beat.Number >= w.base.Beat.Number {
		w.base = last
	}
	w.head = max(w.head, last.Beat.Number)
	w.confirmed = max(w.confirmed, last.Beat.Number)
	return nil
}

// Archived returns the number of the latest beat that is confirmed, given the writer of every archive.
// A barrier waits until that has reached a beat which was committed after the barrier began.
func Archived(writers ...Writer) uint64 {
	return least(writers, func(w Writer) uint64 { return w.confirmed })
}

func least(writers []Writer, of func(Writer) uint64) (n uint64) {
	for i, w := range writers {
		if i == 0 || of(w) < n {
			n = of(w)
		}
	}
	return n
}

// Trouble is nil while, for all that the writer has seen, this archive alone has everything that it confirmed.
func (w Writer) Trouble() error {
	if w.stopped == nil && (!w.surveyed || w.broken(w.confirmed)) {
		return ErrIncomplete
	}
	return w.stopped
}

// Base returns the snapshot that makes all before it needless, or else the zero Object.
// It waits for a confirmation, since until then what is before it may be a rival's confirmed work.
func (w Writer) Base() Object {
	if w.base.Beat.Number > w.confirmed {
		return Object{}
	}
	return w.base
}

// Prunable returns what may be deleted from an archive, once every part of its [Writer.Base] has been read back and verified.
// Claims stay for ever.
func (l Listing) Prunable(base Object) []Object {
	return slices.DeleteFunc(slices.Clone(l.Objects), func(o Object) bool {
		order := o.comparePlace(base)
		return order > 0 || order == 0 && o.Snapshot()
	})
}
