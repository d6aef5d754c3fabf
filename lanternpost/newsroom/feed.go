package newsroom

import (
	"crypto/rand"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

const (
	// feedSize changes take 1.5 MB, and last a minute or so in a flood.
	feedSize = 1 << 16
	// One page names at most so many conversations from the feed, and as many from a census.
	changesPerPage = 4096
)

// A feed is a [Catalogue]'s latest changes, numbered in the order in which this node has learnt of them.
type feed struct {
	name    string // random, since no other feed's numbers mean the same
	next    uint64
	changes [feedSize]change
	woken   chan struct{} // closed at the next change; nil if nobody waits
}

type change struct {
	id  tipline.ID
	was filingHandle // zero if the conversation is new
}

// add does nothing until someone has asked for changes.
func (f *feed) add(id tipline.ID, was *Card) {
	if f == nil {
		return
	}
	c := change{id: id}
	if was != nil {
		c.was = was.filing
	}
	f.changes[f.next%feedSize] = c
	f.next++
	if f.woken != nil {
		close(f.woken)
		f.woken = nil
	}
}

func (c *Card) changed() filing.Changed {
	return filing.Changed{ID: c.ID, Stamp: c.stamp, Active: c.Active, Shredded: c.Shredded}
}

// answeredLast reports whether this node gave a cursor's latest place.
func (c *Catalogue) answeredLast(cursor cellCursor) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.feed != nil && len(cursor.Feeds) > 0 && cursor.Feeds[0].Name == c.feed.name
}

// changes returns the next page, and a channel that is closed at the next change.
func (c *Catalogue) changes(from cellCursor, admits func(Filing) bool) (page changesPage, woken <-chan struct{}, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.whole {
		return page, nil, false
	}
	if c.feed == nil {
		c.feed = &feed{name: rand.Text()[:13]}
	}
	f := c.feed
	if f.woken == nil {
		f.woken = make(chan struct{})
	}
	page.Cursor = from
	next, known := from.in(f.name)
	page.Afresh = !known || next > f.next || f.next-next > feedSize
	if page.Afresh {
		next = f.next
		page.Cursor.Census = new(tipline.ID)
	}
	page.Changed, next = c.readFeed(next, admits)
	page.Cursor.advance(f.name, next)
	page.Behind = next < f.next
	if page.Cursor.Census != nil {
		c.takeCensus(&page, admits)
	}
	return page, f.woken, true
}

// readFeed names no conversation that the editor has never been admitted to.
func (c *Catalogue) readFeed(next uint64, admits func(Filing) bool) (changed []filing.Changed, end uint64) {
	named := map[tipline.ID]bool{}
	for ; next < c.feed.next && len(changed) < changesPerPage; next++ {
		ch := c.feed.changes[next%feedSize]
		if named[ch.id] {
			continue
		}
		switch card, _ := c.byID.Get(&Card{Place: Place{ID: ch.id}}); {
		case card != nil && admits(card.Filing()):
			changed = append(changed, card.changed())
		case ch.was != filingHandle{} && admits(ch.was.Value()):
			changed = append(changed, filing.Changed{ID: ch.id})
		default:
			continue
		}
		named[ch.id] = true
	}
	return changed, next
}

// takeCensus goes by ID, since a conversation never moves in that order. The cursor is an ID that the editor may know of.
func (c *Catalogue) takeCensus(page *changesPage, admits func(Filing) bool) {
	from := &Card{Place: Place{ID: *page.Cursor.Census}}
	page.Cursor.Census = nil
	room := changesPerPage
	c.byID.AscendGreaterOrEqual(from, func(card *Card) bool {
		switch {
		case !admits(card.Filing()):
		case room == 0:
			page.Cursor.Census = &card.ID
		default:
			page.Changed = append(page.Changed, card.changed())
			room--
		}
		return page.Cursor.Census == nil
	})
}
