package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/store/replica"
)

const (
	// maxInFlight lets a group leave on every beat between desks that are 80 ms apart, and bounds what is sent again.
	maxInFlight = 10
	// resendGap separates groups that are sent again, so that they keep their order on the way.
	resendGap = 5 * time.Millisecond
	// giveUpAfter is how long a group is retried, unless load explains the wait. Safety does not depend on it.
	// It is long because, when the whole cluster stalls, nobody takes the shards
	// over, and to drop and reload them all would only add to the load.
	giveUpAfter = 30 * time.Second
	reviewEvery = time.Second
)

var (
	errFenced     = errors.New("the others took this node for dead")
	errNoMajority = errors.New("no majority of the cluster answered")
)

// A window is a tenure's groups that are not yet known to be saved. A group is sent without waiting for
// the one before, so a commit takes one round trip between the nodes.
//
// Answers are read in order. If the oldest group was lost or overtaken, the fence has refused all
// that followed it, so the whole window is sent again. A group that is only slow is not.
type window struct {
	tenure *tenure
	saved  chan<- *group

	groups   []*group        // the oldest first
	answers  []<-chan answer // to as many of them as are in flight
	latest   time.Time       // when a group was last formed
	backlog  bool            // that group was full
	sentAt   time.Time
	answered time.Time     // when a try last was
	took     time.Duration // the last try that was answered
	tries    sync.WaitGroup
}

// An answer is the fence as it stood after one try at saving a group.
type answer struct {
	fence replica.Count
	took  time.Duration
	err   error
}

// run returns once no further group can be saved.
func (w *window) run(ctx context.Context) error {
	defer w.tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.NewTimer(0)
	defer timer.Stop()
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for {
		if err := w.tenure.store.replica.Ended(ctx); err != nil {
			return err
		}
		timer.Stop()
		if at, ok := w.nextSend(); ok {
			timer.Reset(time.Until(at))
		}
		var oldest <-chan answer
		if len(w.answers) > 0 {
			oldest = w.answers[0]
		}
		select {
		case <-timer.C:
			w.send(ctx)
		case a := <-oldest:
			if err := w.settle(a); err != nil {
				return err
			}
		case <-review.C:
			if w.hopeless() {
				return errNoMajority
			}
		case <-w.tenure.wake:
		case <-ctx.Done():
		}
	}
}

// nextSend returns when to send a group, unless an answer must come first.
func (w *window) nextSend() (at time.Time, ok bool) {
	n := len(w.groups)
	switch {
	case len(w.answers) < n:
		return w.sentAt.Add(resendGap), true
	case n == maxInFlight:
		return at, false
	case n > 0 && w.groups[n-1].movesShards():
		// An answer may give a later group's revision, and a shard must not be read at one that its next owner has written in.
		return at, false
	case n == 0 && w.backlog:
		return w.latest, true
	case w.tenure.hasCommits():
		beat := w.tenure.store.replica.NextBeat(w.latest)
		// Commits are slow, and a full window would miss a whole sync. So would what the last answer has brought, if it waited.
		if n > maxInFlight/2 && w.latest.Sub(w.answered) > w.tenure.store.SyncTime()/replica.HearingShare/2 {
			beat = when.Latest(beat, w.latest.Add(w.took/(maxInFlight/2)))
		}
		return beat, true
	}
	return w.latest.Add(beatEvery), n == 0
}

// send makes one try at saving the first group that is not in flight, or else a new one.
func (w *window) send(ctx context.Context) {
	t := w.tenure
	if len(w.answers) == len(w.groups) {
		g := t.nextGroup()
		w.groups = append(w.groups, g)
		w.latest = g.formed
		w.backlog = g.full
	}
	g := w.groups[len(w.answers)]
	answered := make(chan answer, 1)
	w.answers = append(w.answers, answered)
	w.sentAt = time.Now()
	w.tries.Go(func() {
		began := time.Now()
		fence, err := t.store.replica.WriteIf(ctx, t.fence(), g.version, g.ops)
		t.store.replica.PauseAfter(ctx, err)
		answered <- answer{fence, time.Since(began), err}
	})
}

// hopeless reports that the oldest group has waited too long, and that no load explains it.
func (w *window) hopeless() bool {
	s := w.tenure.store
	return len(w.groups) > 0 && time.Since(w.groups[0].formed) > giveUpAfter && !s.Behind() && !s.applying()
}

// settle takes an answer to the oldest group.
func (w *window) settle(a answer) error {
	g := w.groups[0]
	if a.err == nil {
		w.took = a.took
		w.answered = time.Now()
	}
	switch {
	case a.err == nil && a.fence.Writes == 0:
		return errFenced
	case a.err == nil && a.fence.Writes > g.version: // only a copy of this group can have moved the fence past that
		w.tenure.noteSaved(g, a.fence.Revision)
		w.groups = slices.Delete(w.groups, 0, 1)
		w.answers = w.answers[1:]
		w.saved <- g
	default:
		w.answers = nil
	}
	return nil
}

// SyncTime returns how long a commit's sync has lately taken, on this node's disk or on a majority's.
func (s *Store) SyncTime() time.Duration { return max(s.replica.SyncTime(), s.replica.MajoritySync()) }

// applying reports that a majority has saved writes which this node has yet to apply. A large group may be one, and take long.
func (s *Store) applying() bool {
	committed, applied := s.replica.LogIndexes()
	return applied < committed
}
