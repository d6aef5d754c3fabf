package editor

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

const (
	// lagAllowed is how long a conversation may wait to be fetched before lists stop waiting for it, and say that they are incomplete.
	lagAllowed = time.Second
	// archiveRetry is the pause before entries are asked for again that the archive did not give.
	archiveRetry = 10 * time.Second
)

// A backlog is the conversations that are to be fetched.
type backlog struct {
	added signal

	mu      sync.Mutex
	waiting map[lanternpost.ID]errand
	order   *btree.BTreeG[filing.Place] // of those that wait
	taken   []errand
	// delayed have failed, and wait for a pause to end.
	delayed map[lanternpost.ID]errand
	// heard is when the desks last told of changes. It is zero if they then failed, or a census has yet to end.
	heard    time.Time
	done     int           // since it was last empty
	finished chan struct{} // closed by the next finish
}

type errand struct {
	filing.Place
	since time.Time // zero if it is of unknown age
	due   time.Time // if it is delayed
}

func (b *backlog) init() {
	const degree = 32 // it matters little
	b.added = newSignal()
	b.finished = make(chan struct{})
	b.waiting = map[lanternpost.ID]errand{}
	b.delayed = map[lanternpost.ID]errand{}
	b.order = btree.NewG(degree, func(p, q filing.Place) bool { return p.Compare(q) < 0 })
}

// add is for a conversation that may have been out of date for long.
func (b *backlog) add(place filing.Place) { b.addSince(place, time.Time{}) }

func (b *backlog) addSince(place filing.Place, since time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue(errand{Place: place, since: since})
	b.added.raise()
}

func (b *backlog) queue(e errand) {
	if old, waits := b.waiting[e.ID]; waits {
		b.order.Delete(old.Place)
		if old.since.Before(e.since) {
			e.since = old.since
		}
		if old.Place == ahead(e.ID) {
			e.Place = old.Place
		}
	}
	b.waiting[e.ID] = e
	b.order.ReplaceOrInsert(e.Place)
}

// take returns the latest, which count as waiting until finish.
func (b *backlog) take() (ids []lanternpost.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for id, e := range b.delayed {
		if e.due.Before(now) {
			delete(b.delayed, id)
			b.queue(e)
		}
	}
	for len(ids) < filing.MaxLogs && b.order.Len() > 0 {
		place, _ := b.order.DeleteMin()
		b.taken = append(b.taken, b.waiting[place.ID])
		delete(b.waiting, place.ID)
		ids = append(ids, place.ID)
	}
	return ids
}

// tookAhead reports that a conversation is being fetched, and had the place [ahead].
func (b *backlog) tookAhead(id lanternpost.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.taken, func(e errand) bool { return e.Place == ahead(id) })
}

// finish is told what came of each that was taken.
func (b *backlog) finish(outcomes []outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, e := range b.taken {
		switch outcomes[i] {
		case whole, gone:
			delete(b.delayed, e.ID)
			b.done++
		case partial:
			b.queue(e)
		case unanswered:
			b.delayed[e.ID] = errand{Place: e.Place, due: time.Now().Add(retryAfter)}
		case holed:
			b.delayed[e.ID] = errand{Place: e.Place, due: time.Now().Add(archiveRetry)}
		}
	}
	b.taken = nil
	close(b.finished)
	b.finished = make(chan struct{})
	if len(b.waiting) == 0 && b.following() {
		b.done = 0
	}
}

func (b *backlog) setFollowing(following bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard = time.Time{}
	if following {
		b.heard = time.Now().Round(0) // the monotonic clock stands still while a laptop sleeps
	}
}

// following is false after a pause of the program, since no call to a desk lasts so long.
func (b *backlog) following() bool { return time.Since(b.heard) < screens.Patience }

func (e errand) overdue() bool { return time.Since(e.since) > lagAllowed }

// standing reports whether the index is no more than a moment behind the desks, and if not how far it has got.
func (b *backlog) standing() (current bool, progress screens.Progress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left := len(b.waiting) + len(b.taken); left > 0 {
		progress = screens.Progress{Done: b.done, Total: b.done + left}
	}
	for _, e := range b.taken {
		if e.overdue() {
			return false, progress
		}
	}
	for _, e := range b.waiting {
		if e.overdue() {
			return false, progress
		}
	}
	return b.following() && len(b.delayed) == 0, screens.Progress{}
}

// await reports whether all that has been added so far is fetched before any of it is overdue.
func (b *backlog) await(ctx context.Context) bool {
	began := time.Now()
	for {
		oldest, finished := b.oldest(began)
		if oldest == nil {
			return true
		}
		select {
		case <-finished:
		case <-time.After(time.Until(oldest.since.Add(lagAllowed))):
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// oldest returns the first errand that was added by some time, or any that is overdue.
func (b *backlog) oldest(by time.Time) (oldest *errand, finished <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, errands := range []iter.Seq[errand]{maps.Values(b.delayed), slices.Values(b.taken), maps.Values(b.waiting)} {
		for e := range errands {
			if e.since.After(by) {
				continue
			}
			oldest = &e
			by = e.since
			if e.overdue() {
				return oldest, nil
			}
		}
	}
	return oldest, b.finished
}

// vouchesFor reports whether one conversation is no more than a moment behind.
func (b *backlog) vouchesFor(id lanternpost.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.taken {
		if e.ID == id && e.overdue() {
			return false
		}
	}
	e, waits := b.waiting[id]
	_, delayed := b.delayed[id]
	return b.following() && !delayed && !(waits && e.overdue())
}
