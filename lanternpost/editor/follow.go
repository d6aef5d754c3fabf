package editor

// The desks name the conversations that have changed, and at a start all that there are. Those wait in a backlog,
// from which the latest are fetched first. So live chat goes on while the program catches up.

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/google/btree"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

const (
	// lagAllowed is how long a conversation may wait to be fetched before lists say that they are incomplete.
	lagAllowed = time.Second
	// archiveRetry is the pause before entries are asked for again that the archive did not give.
	archiveRetry = 10 * time.Second
)

// A backlog is the conversations that are to be fetched.
type backlog struct {
	added signal
	// followed is what the index will have once they all are.
	followed followed

	mu      sync.Mutex
	waiting map[lanternpost.ID]errand
	order   *btree.BTreeG[filing.Place] // of those that wait
	taken   []errand
	// delayed have failed, and wait for a pause to end.
	delayed map[lanternpost.ID]errand
	// following says that a census has ended, and that the desks have answered ever since.
	following bool
	done      int // since it was last empty
}

type errand struct {
	filing.Place
	since time.Time // zero if it is of unknown age
	due   time.Time // if it is delayed
}

func (b *backlog) init() {
	const degree = 32 // it matters little
	b.added = newSignal()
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
	if len(b.waiting) == 0 && b.following {
		b.done = 0
	}
}

func (b *backlog) setFollowing(following bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.following = following
}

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
	return b.following && len(b.delayed) == 0, screens.Progress{}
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
	return b.following && !delayed && !(waits && e.overdue())
}

// A feed is where the program stands in the desks' changes.
type feed struct {
	cursor, keys string
	// live says that what the next answer names has only just changed.
	live bool
	// named has those that the census under way has named. It is nil outside one.
	named map[lanternpost.ID]bool
}

func (p *Program) followChanges(ctx context.Context) error {
	var f feed
	for ctx.Err() == nil {
		err := p.asEditor(ctx, func(ctx context.Context) error {
			changes, err := p.desks.Changes(ctx, f.cursor)
			if err == nil {
				p.note(&f, changes)
			}
			return err
		})
		f.live = err == nil && f.named == nil
		p.backlog.setFollowing(f.live)
		if err != nil {
			when.Sleep(ctx, retryAfter/10)
		}
	}
	return nil
}

func (p *Program) note(f *feed, changes filing.Changes) {
	if changes.Keys != f.keys {
		p.keysDue.raise()
	}
	p.backlog.followed.take(changes)
	f.cursor = changes.Cursor
	f.keys = changes.Keys
	if changes.Begins {
		f.named = map[lanternpost.ID]bool{}
	}
	for _, c := range changes.Changed {
		place := filing.Place{Active: c.Active, ID: c.ID}
		row := p.index.Row(c.ID)
		if c.Stamp == 0 || row != nil && row.Shredded < c.Shredded {
			place.Active = math.MaxInt64 // what is gone should not stay behind a long backlog
		}
		if f.named != nil {
			f.named[c.ID] = true
		}
		switch {
		case f.named == nil && f.live:
			p.backlog.addSince(place, time.Now())
		case f.named == nil || row == nil || row.Stamp != c.Stamp || row.Shredded != c.Shredded || c.Stamp == 0:
			p.backlog.add(place)
		}
	}
	if changes.Ends && f.named != nil {
		for row := range p.allRows() {
			if !f.named[row.ID] {
				p.backlog.add(row.Place())
			}
		}
		f.named = nil
	}
}

func (p *Program) keepFetching(ctx context.Context) error {
	for ctx.Err() == nil {
		if p.keyring.Load().checkReader(p.me.Identity()) != nil {
			when.Sleep(ctx, retryAfter/10)
			continue
		}
		ids := p.backlog.take()
		if len(ids) == 0 {
			p.backlog.added.await(ctx, retryAfter)
			continue
		}
		outcomes := make([]outcome, len(ids))
		err := p.asEditor(ctx, func(ctx context.Context) error { return p.fetch(ctx, ids, outcomes) })
		p.backlog.finish(outcomes)
		if err != nil {
			when.Sleep(ctx, retryAfter/10)
		}
		if err := p.saveIfCrowded(); err != nil {
			return err
		}
	}
	return nil
}
