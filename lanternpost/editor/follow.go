package editor

// The desks name the conversations that have changed, and at a start all that there are. Those wait in a backlog,
// from which the latest are fetched first. So live chat goes on while the program catches up.

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
)

// followed is what the desks have said from the start of the last census up to a cursor.
// Each cell's word counts by itself, so a silent cell holds up no other.
type followed struct {
	mu     sync.RWMutex // taken after a conversation's, and before the backlog's
	cursor string
	words  register // none is absent
	// counted are the cells that have named all their conversations, and ended says that every cell has.
	counted []wick.Cell
	ended   bool
	silent  []int
}

// take reports whether the census has ended in some cell. It needs mu.
func (f *followed) take(changes filing.Changes) (counted bool) {
	f.cursor = changes.Cursor
	f.silent = changes.Silent
	if changes.Begins || f.words == nil {
		f.words = register{}
		f.counted = nil
		f.ended = false
	}
	for _, c := range changes.Changed {
		if c.Stamp == 0 {
			delete(f.words[c.Cell], c.ID)
		} else {
			f.words.set(c)
		}
	}
	for _, cell := range changes.Current {
		if !changes.More && !slices.Contains(f.counted, cell) {
			f.counted = append(f.counted, cell)
			counted = true
		}
	}
	f.ended = f.ended || changes.Ends
	return counted || changes.Ends
}

// cellNaming returns the cell that names a conversation, or nil. It needs mu.
func (f *followed) cellNaming(id lanternpost.ID) *wick.Cell {
	for cell, words := range f.words {
		if _, named := words[id]; named {
			return &cell
		}
	}
	return nil
}

// disowns reports that a row's cell has named all its conversations, and that no cell names this one. It needs mu.
func (f *followed) disowns(row *folder.Row) bool {
	cell := wick.SessionID(row.ID).Cell() // which is right unless the ID is from before the spool's level 5
	if row.Cell != nil {
		cell = *row.Cell
	}
	return f.cellNaming(row.ID) == nil && (f.ended || slices.Contains(f.counted, cell))
}

// locate gives a row its cell, if any names it.
func (f *followed) locate(row *folder.Row) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if cell := f.cellNaming(row.ID); cell != nil {
		row.Cell = cell
	}
}

// foresee returns the log of a conversation about which a desk would only wait for a silent cell, or else nil.
// A desk calls nothing gone until every cell has said so. The row is nil if the index has none.
// Only what the follower has itself put ahead can be gone, since a request may hear of a new conversation first.
func (f *followed) foresee(id lanternpost.ID, row *folder.Row, putAhead bool) *filing.Log {
	f.mu.RLock()
	defer f.mu.RUnlock()
	cell := f.cellNaming(id)
	if len(f.silent) == 0 || cell != nil && !slices.Contains(f.silent, int(*cell)) {
		return nil
	}
	gone := putAhead && cell == nil && (row == nil || f.disowns(row))
	return &filing.Log{Gone: gone, Silent: !gone}
}

// A feed is what only the follower needs of the last answer.
type feed struct {
	cursor, keys string
	// live says that a census has ended, and that the desks have answered ever since.
	live bool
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
		f.live = f.live && err == nil
		p.backlog.setFollowing(f.live)
		if err != nil {
			when.Sleep(ctx, retryAfter/10)
		}
	}
	return nil
}

// note moves the cursor and adds to the backlog in one step, so that a list finds each change in one or the other.
func (p *Program) note(f *feed, changes filing.Changes) {
	if changes.Keys != f.keys {
		p.keysDue.raise()
	}
	p.followed.mu.Lock()
	defer p.followed.mu.Unlock()
	census := changes.Begins || !p.followed.ended
	counted := p.followed.take(changes)
	for _, c := range changes.Changed {
		place := filing.Place{Active: c.Active, ID: c.ID}
		row := p.index.Row(c.ID)
		if c.Stamp == 0 || row != nil && row.Shredded < c.Shredded {
			place = ahead(c.ID)
		}
		switch {
		case !census && f.live:
			p.backlog.addSince(place, time.Now())
		case !census || c.Stamp == 0 || stale(row, c):
			p.backlog.add(place)
		}
	}
	if counted {
		for row := range p.allRows() {
			if p.followed.disowns(row) {
				p.backlog.add(ahead(row.ID))
			}
		}
	}
	*f = feed{changes.Cursor, changes.Keys, p.followed.ended}
}

// ahead is the place in the backlog of what is gone, which should not wait behind anything.
func ahead(id lanternpost.ID) filing.Place { return filing.Place{Active: math.MaxInt64, ID: id} }

// stale reports that a row, which may be nil, is not as its cell says.
func stale(row *folder.Row, c filing.Changed) bool {
	return row == nil || row.Stamp != c.Stamp || row.Shredded != c.Shredded || row.Cell == nil || *row.Cell != c.Cell
}

func (p *Program) keepFetching(ctx context.Context) error {
	for ctx.Err() == nil {
		switch p.keyring.Load().checkReader(p.me.Identity()) {
		case nil:
			p.fetchNext(ctx)
		case errFormer:
			if err := p.forgetAll(); err != nil {
				return err
			}
			fallthrough
		default:
			when.Sleep(ctx, retryAfter/10)
		}
		if err := p.saveIfCrowded(); err != nil {
			return err
		}
	}
	return nil
}

// fetchNext takes some from the backlog, or waits a while for any.
func (p *Program) fetchNext(ctx context.Context) {
	ids := p.backlog.take()
	if len(ids) == 0 {
		p.backlog.added.await(ctx, retryAfter)
		return
	}
	outcomes := make([]outcome, len(ids))
	err := p.asEditor(ctx, func(ctx context.Context) error {
		return p.fetchFrom(ctx, p.logsWithoutWaiting, p.unfetched(ids), outcomes)
	})
	p.backlog.finish(outcomes)
	if err != nil {
		when.Sleep(ctx, retryAfter/10)
	}
}

// logsWithoutWaiting is [filing.Vault.Logs], but asks for none that is foreseen.
func (p *Program) logsWithoutWaiting(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	logs := make([]filing.Log, len(wanted))
	var asked []filing.From
	var places []int
	for i, from := range wanted {
		if log := p.followed.foresee(from.ID, p.index.Row(from.ID), p.backlog.tookAhead(from.ID)); log != nil {
			logs[i] = *log
		} else {
			asked = append(asked, from)
			places = append(places, i)
			logs[i].Silent = true // until a desk gives it
		}
	}
	if len(asked) == 0 {
		return logs, nil
	}
	given, err := p.desks.Logs(ctx, asked)
	for i, log := range given[:min(len(given), len(places))] {
		logs[places[i]] = log
	}
	return logs, err
}

// forgetAll is for a key that was removed or replaced. Its program shows nothing more, and may never be told what is deleted.
func (p *Program) forgetAll() error {
	for row := range p.allRows() {
		err := p.with(row.ID, func(c *conversation) error {
			p.forget(c)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// keepAskingForLost fetches what an operator has brought back to the archive, of which no change tells.
func (p *Program) keepAskingForLost(ctx context.Context) error {
	for ctx.Err() == nil {
		when.Sleep(ctx, archiveRetry)
		for row := range p.allRows() {
			if row.Lost == nil || ctx.Err() != nil || p.keyring.Load().checkReader(p.me.Identity()) != nil {
				continue
			}
			var result [1]outcome
			err := p.asEditor(ctx, func(ctx context.Context) error {
				return p.fetchFrom(ctx, p.logsWithoutWaiting, []filing.From{{ID: row.ID, Position: *row.Lost}}, result[:])
			})
			if err == nil && result[0] != whole {
				p.backlog.addSince(row.Place(), time.Now())
			}
			when.Sleep(ctx, retryAfter/10) // a great loss that is never mended must not keep the archive busy
		}
	}
	return nil
}
