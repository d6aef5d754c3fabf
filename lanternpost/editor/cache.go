package editor

// Conversations that are in use are in memory, and reach the index about once a second. What a crash loses is fetched
// again, so no reply waits for this computer's disk.

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	saveEvery = time.Second
	// pageItems is how many entries are written together.
	pageItems = 16
	// The cache keeps so many conversations, with so many bytes of text, beside those in use.
	maxCached      = 4096
	maxCachedBytes = 128 << 20
	// itemBytes is about what an item takes beside its text.
	itemBytes = 256
)

type cache struct {
	saving sync.Mutex

	mu       sync.Mutex // taken after a conversation's
	open     map[lanternpost.ID]*conversation
	dirty    map[*conversation]bool
	sizes    map[*conversation]int
	bytes    int
	deleted  []*folder.Row
	remnants map[string][]byte // that the index has yet to get
}

func (c *cache) init() {
	c.open = map[lanternpost.ID]*conversation{}
	c.dirty = map[*conversation]bool{}
	c.sizes = map[*conversation]int{}
	c.remnants = map[string][]byte{}
}

// A state is what the index has of a conversation beside its row and its items.
type state struct {
	Thread sealing.State
	memory
}

// hold keeps a conversation in the cache until release is called.
func (p *Program) hold(id lanternpost.ID) (c *conversation, release func()) {
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	c = p.cache.open[id]
	if c == nil {
		c = &conversation{writing: newTurn(), blind: p.index.Blind, account: p.folder.secrets().Account}
		p.cache.open[id] = c
	}
	c.users++
	return c, func() {
		p.cache.mu.Lock()
		defer p.cache.mu.Unlock()
		c.users--
		c.used = time.Now()
	}
}

// with runs fn on a conversation, which is empty if the program has none of that ID. It then lists what has changed.
func (p *Program) with(id lanternpost.ID, fn func(*conversation) error) error {
	c, release := p.hold(id)
	defer release()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.loaded {
		if err := p.load(c, id); err != nil {
			return local(err)
		}
		p.cache.account(c)
	}
	serial := c.thread.Audience.Serial
	anchor := c.thread.Anchor
	err := fn(c)
	if c.relist && c.listed {
		p.followed.locate(&c.row)
		row := c.listing()
		row.Editors = c.signedOf(p.keyring.Load(), row.Editors)
		c.relist = false
		c.dirty = true
		p.cache.account(c) // first, so that whoever sees the row and then saves has saved it
		p.index.List(row)
	}
	if c.thread.Audience.Serial > serial || c.thread.Anchor != anchor {
		p.noteClaim(c, false)
	}
	return err
}

func (cache *cache) account(c *conversation) {
	size := 0
	for i := range c.items {
		size += itemBytes + len(c.items[i].Text)
		if sealed := c.items[i].Sealed; sealed != nil {
			size += len(sealed.Body)
		}
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.bytes += size - cache.sizes[c]
	cache.sizes[c] = size
	if c.dirty {
		cache.dirty[c] = true
	}
}

func (p *Program) load(c *conversation, id lanternpost.ID) (err error) {
	var saved state
	var text []byte
	var pages [][]byte
	row := p.index.Row(id)
	c.listed = row != nil
	if c.listed {
		c.row = *row
		text, pages, err = p.index.Read(row)
	} else {
		c.row.ID = id
		text, err = p.remnant(pinName(id))
	}
	if text != nil && err == nil {
		err = json.Unmarshal(text, &saved)
	}
	c.items = nil
	for i := 0; i < len(pages) && err == nil; i++ {
		var items []item
		err = json.Unmarshal(pages[i], &items)
		c.items = append(c.items, items...)
	}
	c.thread = sealing.NewThread(p.me, sealing.Editor, id, func(key sealing.KeyID) *sealing.Keys { return p.keyring.Load().teams[key] }).With(saved.Thread)
	c.memory = saved.memory
	c.saved = len(c.items)
	if c.row.Cell == nil {
		c.saved = 0
	}
	c.loaded = err == nil
	return err
}

func pinName(id lanternpost.ID) string { return "pin " + id.String() }

// forget drops all of a conversation but its team, its audience and a keyed hash of its pin. Those stay, or a desk
// could reset them by deleting the conversation and bringing it back.
func (p *Program) forget(c *conversation) {
	if !c.listed {
		return
	}
	was := c.thread.State
	kept := sealing.State{Anchor: was.Anchor, Team: was.Team, Fixed: was.Fixed, Audience: was.Audience, Seen: was.Seen, BeganSealed: was.BeganSealed}
	if c.fingerprint() != (sealing.Fingerprint{}) {
		kept.Anchor = c.blind(was.Anchor)
	}
	c.thread = c.thread.With(kept)
	c.row = folder.Row{Summary: filing.Summary{ID: c.row.ID}}
	c.memory = memory{}
	c.items = nil
	c.names = nil
	c.sent = nil
	c.listed = false
	c.touch(0)
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	p.cache.bytes -= p.cache.sizes[c]
	delete(p.cache.sizes, c)
	p.cache.deleted = append(p.cache.deleted, p.index.Unlist(c.row.ID))
	p.cache.remnants[pinName(c.row.ID)] = encoded(state{Thread: kept})
}

func encoded(v any) []byte {
	text, _ := json.Marshal(v) // plain structs always encode
	return text
}

func (p *Program) remnant(name string) ([]byte, error) {
	p.cache.mu.Lock()
	waiting, waits := p.cache.remnants[name]
	p.cache.mu.Unlock()
	if waits {
		return waiting, nil
	}
	return p.index.Remnant(name)
}

// keepSaving fails if the disk does, and the program then stops: memory is ahead of the index by that write.
// A scrub that fails loses nothing, and is tried again.
func (p *Program) keepSaving(ctx context.Context) error {
	warned := false
	for ctx.Err() == nil {
		when.Sleep(ctx, saveEvery)
		if err := p.save(); err != nil {
			return err
		}
		err := p.scrub()
		if err != nil && !warned {
			p.cfg.Log.Warn("what was deleted may still be in the index's free space: check this computer's disk", "err", err)
		}
		warned = err != nil
	}
	return nil
}

// scrub clears all that has been deleted, even by a clock that was ahead.
func (p *Program) scrub() error { return p.index.Scrub(time.Now().AddDate(100, 0, 0)) }

// saveIfCrowded holds back a fetcher that outruns the disk.
func (p *Program) saveIfCrowded() error {
	p.cache.mu.Lock()
	crowded := len(p.cache.dirty) > maxCached/4 || p.cache.bytes > 2*maxCachedBytes
	p.cache.mu.Unlock()
	if crowded {
		return p.save()
	}
	return nil
}

// save returns once the index has all that had changed.
func (p *Program) save() error {
	p.cache.saving.Lock()
	defer p.cache.saving.Unlock()
	var batch folder.Batch
	p.cache.mu.Lock()
	dirty := p.cache.dirty
	p.cache.dirty = map[*conversation]bool{}
	p.cache.mu.Unlock()
	for c := range dirty {
		c.mu.Lock()
		if c.listed {
			batch.Updates = append(batch.Updates, c.update(p.index.Row(c.row.ID)))
		}
		c.mu.Unlock()
	}
	p.cache.mu.Lock()
	batch.Deleted = p.cache.deleted
	batch.Remnants = maps.Clone(p.cache.remnants)
	p.cache.deleted = nil
	p.cache.mu.Unlock()
	if err := p.index.Write(batch); err != nil {
		return err
	}
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	maps.DeleteFunc(p.cache.remnants, func(name string, value []byte) bool { return slices.Equal(value, batch.Remnants[name]) })
	p.cache.evict()
	return nil
}

// update returns what the index lacks, which then counts as saved.
func (c *conversation) update(row *folder.Row) folder.Update {
	u := folder.Update{Row: row, State: encoded(state{c.thread.State, c.memory}), From: c.saved / pageItems, Erases: c.erased}
	if c.saved == len(c.items) {
		u.From = (len(c.items) + pageItems - 1) / pageItems
	}
	for items := range slices.Chunk(c.items[min(u.From*pageItems, len(c.items)):], pageItems) {
		page := folder.Page{Entries: encoded(items)}
		for i := range items {
			page.Texts = append(page.Texts, string(c.text(&items[i])))
		}
		u.Pages = append(u.Pages, page)
	}
	c.saved = len(c.items)
	c.dirty = false
	c.erased = false
	return u
}

// evict drops those that were used longest ago, until the rest fit.
func (cache *cache) evict() {
	full := func() bool { return len(cache.open) > maxCached || cache.bytes > maxCachedBytes }
	if !full() {
		return
	}
	byUse := func(a, b lanternpost.ID) int { return cache.open[a].used.Compare(cache.open[b].used) }
	for _, id := range slices.SortedFunc(maps.Keys(cache.open), byUse) {
		if c := cache.open[id]; full() && c.users == 0 && !cache.dirty[c] {
			cache.bytes -= cache.sizes[c]
			delete(cache.sizes, c)
			delete(cache.open, id)
		}
	}
}
