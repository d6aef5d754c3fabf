package archivelog

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The refusals of a recovery, beside [ErrSuperseded]. None but that one comes after the claim, unless the archives change.
var (
	ErrEmpty   = errors.New("the archive has no log of this cell")
	ErrMissing = errors.New("part of the log is missing or damaged")
	ErrForged  = errors.New("part of the log is forged, or under keys that this root lacks")
	ErrForked  = errors.New("the log has two histories, as when a disk has been put back or copied")
	ErrAlive   = errors.New("the cell is still running")
	// ErrUnproven is an ErrAlive for lack of proof, which the operator's word can supply.
	ErrUnproven = fmt.Errorf("the cell may still be running%.0w", ErrAlive)
	ErrRanOn    = errors.New("the cell ran on after its log's end, so every archive was down or has been put back")
)

// mostLag is how far the log's head trails a working cell: one beat, and the time to store it.
const mostLag = 2 * BeatEvery

// A Mode says how far a recovery may go.
type Mode int

const (
	Rehearse Mode = iota // only read
	Restore              // take over from a cell whose log has stopped
	Force                // take over even from one that runs
)

// A Recovery rebuilds a spool, which the caller keeps aside until it is done. It reads the whole log before it claims
// anything, so that a refusal changes nothing, and then reads whatever was confirmed meanwhile.
type Recovery struct {
	mode    Mode
	draw    uint64
	claim   Era
	goal    Object  // where the latest plan ends
	at      Object  // the latest part that was applied
	history History // which came with that
	copied  bool    // the spool comes from a copy, and goal is the head that was first seen
	goBack  bool
	lacking bool // that copy lacks the head
}

// NewRecovery takes the Draw of its era.
func NewRecovery(mode Mode, draw uint64) Recovery { return Recovery{mode: mode, draw: draw} }

// A Step is what to do before the archives are listed again. If it has nothing, the recovery is done.
type Step struct {
	Read  []Object // pass each to [Recovery.Apply], from any archive; give up at one that none can give
	Claim Era      // put it in every archive that is listed
}

// Done reports whether the spool is now whole.
func (s Step) Done() bool { return len(s.Read) == 0 && s.Claim == Era{} }

// Next takes the parts that no archive could give, and a new listing of each archive that is in use.
// For [Restore] to notice a running cell, several beats must pass between the first listings and the second.
func (r *Recovery) Next(unreadable []Object, listings ...Listing) (Step, error) {
	l := merge(listings)
	if r.copied {
		return r.nextForCopy(l, listings)
	}
	head, err := r.head(l)
	if err != nil {
		return Step{}, err
	}
	claimed := r.claim != Era{}
	moved := r.at.comparePlace(head) < 0
	if !r.at.Last || r.at != r.goal || claimed && moved {
		return r.plan(l, head, unreadable)
	}
	for _, o := range l.ends() {
		if o.sameChain(r.at) && o.Beat.Number <= r.at.Beat.Number && r.history.lacks(o.Beat) {
			return Step{}, fork(o, r.at)
		}
	}
	return r.conclude(l, listings, moved)
}

// conclude claims the archives, once the spool is whole.
func (r *Recovery) conclude(l Listing, listings []Listing, moved bool) (Step, error) {
	switch {
	case r.mode == Rehearse:
		return Step{}, nil
	case r.mode == Restore && moved:
		return Step{}, fmt.Errorf("%w: its log grows", ErrAlive)
	case r.claim == Era{}:
		r.claim = Era{max(l.latestClaim().Number, r.at.Era.Number, r.history.Era.Number) + 1, r.draw}
	}
	if slices.ContainsFunc(listings, func(l Listing) bool { return !l.claims(r.claim) }) {
		return Step{Claim: r.claim}, nil
	}
	return Step{}, nil
}

// Supply says that a copy of the spool stands in for the log. It takes that copy's record and the time of its last beat,
// and the first listings. The recovery then only claims. Unless it may go back, it refuses a copy that lacks the log's head.
func (r *Recovery) Supply(h History, at time.Time, keys uint64, goBack bool, listings ...Listing) {
	r.copied = true
	r.goBack = goBack
	r.history = h
	r.at = Object{Keys: keys, Time: at.Unix()}
	r.goal = merge(listings).last()
}

func (r *Recovery) nextForCopy(l Listing, listings []Listing) (Step, error) {
	head := l.last()
	order := r.history.Era.compare(head.Era)
	r.lacking = head != Object{} && (order < 0 || order == 0 && !r.copyHas(head)) || len(l.Forged) > 0
	claimed := r.claim != Era{}
	switch {
	case claimed && l.latestClaim().compare(r.claim) > 0:
		return Step{}, ErrSuperseded
	case r.lacking && !r.goBack && !claimed:
		return Step{}, ErrBehind
	}
	r.at.Era = head.Era
	return r.conclude(l, listings, !claimed && head != r.goal)
}

// copyHas takes an object of the copy's era. A beat that the copy has forgotten came before a snapshot that all its archives had.
// So that is taken for its own, unless the times say otherwise.
func (r *Recovery) copyHas(o Object) bool {
	return r.history.has(o.Beat) || !r.history.lacks(o.Beat) && o.Time <= r.at.Time
}

// HeadTime returns that of the beat which a recovery would reach.
func HeadTime(listings ...Listing) (time.Time, error) {
	head, err := new(Recovery).head(merge(listings))
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(head.Time, 0), nil
}

// head returns the latest thing that was finished. A recovery reaches that or fails, and never settles for less.
func (r *Recovery) head(l Listing) (Object, error) {
	head := l.last()
	switch {
	case len(l.Forged) > 0:
		return Object{}, fmt.Errorf("%w: %q", ErrForged, l.Forged[0])
	case r.claim != Era{} && l.latestClaim().compare(r.claim) > 0:
		return Object{}, ErrSuperseded
	case head == Object{}:
		return Object{}, ErrEmpty
	}
	if !l.claims(head.Era) {
		return Object{}, fmt.Errorf("%w: no claim begins the era of %v", ErrMissing, head)
	}
	return head, nil
}

func (r *Recovery) plan(l Listing, head Object, unreadable []Object) (s Step, err error) {
	whole := l.whole(func(o Object) bool { return o.sameChain(head) && !slices.Contains(unreadable, o) })
	links := chain(whole)
	if r.at.Last && r.at.sameChain(head) {
		if onward := follow(whole, r.at)[1:]; reach(onward) == head.Beat.Number {
			links = onward
		}
	}
	if len(links) == 0 || reach(links) < head.Beat.Number {
		return s, gapBefore(head, links)
	}
	for _, last := range links {
		s.Read = append(s.Read, last.Parts()...)
	}
	r.goal = links[len(links)-1]
	return s, nil
}

// Apply takes the next part of a [Step], with the history that [Keys.Open] found in it.
// The caller then applies its changes, to an empty spool if it is the first part of a snapshot.
func (r *Recovery) Apply(o Object, h History) error {
	if !o.Snapshot() && !h.has(r.at.Beat) {
		return fork(r.at, o)
	}
	r.at = o
	r.history = h
	return nil
}

func fork(o, p Object) error { return fmt.Errorf("%w: %v does not lead to %v", ErrForked, o, p) }

// History returns the record with which a restored spool begins. A rehearsal's has no claim, so it can confirm nothing.
func (r *Recovery) History() History { return History{Era: r.claim} }

// Time returns that of the last beat that was recovered.
func (r *Recovery) Time() time.Time { return time.Unix(r.at.Time, 0) }

// Stale reports whether confirmed acts may be missing, since no chain shows that its own end is gone. It takes the time at
// which the cell died, zero if unknown, and the count of revocations, since a thief can write under revoked keys.
func (r *Recovery) Stale(died time.Time, keys uint64) bool {
	return r.lacking || died.IsZero() || died.Truncate(time.Second).Sub(r.Time()).Abs() > mostLag || r.at.Keys != keys
}
