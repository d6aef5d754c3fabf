package editor

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// previewSize is about a line of an inbox.
const previewSize = 120

// A conversation is one that is in memory. Its methods have no I/O, and need mu.
type conversation struct {
	// writing is held from sealing a batch until a desk has answered, so that each names the one before.
	writing turn
	account string // this editor's
	// These belong to the cache.
	users int
	used  time.Time

	mu     sync.Mutex
	loaded bool
	listed bool // the index has its row
	row    folder.Row
	thread *sealing.Thread
	blind  func([16]byte) [16]byte
	memory
	items []item
	names map[sealing.Name]bool // of those that are verified; nil until it is needed
	// sent are this program's own entries, by position, until they are fetched. Those need not be opened.
	sent map[int]sealing.Sealed
	// fetched is the number of the latest fetch that has been filed.
	fetched uint64
	// awaited counts the items for whose keys a page has waited.
	awaited int
	// arranged is nil after any change to the items.
	arranged *arrangement
	// relist says that the row has changed, and dirty that the disk is behind. saved counts the items that it has as they are.
	relist, dirty bool
	saved         int
	// erased says that the disk still has the name of a document that is deleted.
	erased bool
}

// memory is what is kept of a conversation beside its thread's state and its items.
type memory struct {
	// Introduction opens the source's.
	Introduction sealing.Shared `json:",omitzero"`
	// Vanished has the digests of verified entries that the desk's history no longer has. Each is false if it was Wider.
	Vanished map[lanternpost.Hash]bool `json:",omitempty"`
	// Copies are the audience entries and shares, to put back after a restore.
	Copies []copied `json:",omitempty"`
}

type copied struct {
	Kind   lanternpost.Kind
	ID     lanternpost.EntryID
	Serial uint32
	Body   []byte
}

// touch notes a change to the items from a position on, or with len(c.items) to anything else.
func (c *conversation) touch(position int) {
	c.saved = min(c.saved, position)
	c.arranged = nil
	c.relist = true
}

// takeLog brings the conversation up to a log that was asked for from a position.
func (c *conversation) takeLog(k *keyring, from int, log filing.Log) outcome {
	was := c.row.Summary
	had := len(c.items)
	restored := !log.Summary.Restored.Equal(was.Restored) || log.Summary.RestoredAt != was.RestoredAt
	if c.listed && (restored || log.Summary.Entries < min(from+1, was.Entries)) {
		c.startAgain()
	}
	c.listed = true
	c.relist = true
	c.row.Summary = log.Summary
	c.row.Stamp = log.Stamp
	c.rejudge(k)
	fits := c.mergeDocuments(log.Documents) && c.merge(k, log.Entries)
	if from+len(log.Entries) < len(c.items) && log.Shredded > c.row.Shredded { // the answer was full, and may lack the document
		c.row.Stamp = 0
		return unanswered
	}
	c.row.Shredded = log.Shredded
	if result := c.outcome(); result != partial || len(c.items) != had || !fits && from > 0 {
		return result
	}
	return unanswered // or a desk that gives nothing would be asked without a pause
}

func (c *conversation) outcome() outcome {
	switch {
	case !c.listed:
		return gone
	case len(c.items) < c.row.Entries:
		return partial
	case c.firstHole() >= 0:
		return holed
	}
	return whole
}

func (c *conversation) firstHole() int {
	for i := range c.items {
		if c.items[i].Kind == lanternpost.Unavailable {
			return i
		}
	}
	return -1
}

// merge opens the entries that are new, and reports whether all of them follow on from what the program has.
func (c *conversation) merge(k *keyring, entries []lanternpost.Entry) (fits bool) {
	defer c.rejudge(k)
	for _, e := range entries {
		switch {
		case e.Position < 0 || e.Position > len(c.items):
			return false
		case e.Position == len(c.items):
			c.touch(e.Position)
			c.items = append(c.items, c.open(k, e))
		case !c.items[e.Position].is(e):
			c.startAgain()
			return false
		case deleted(e):
			c.deleteDocument(e.Position)
		}
	}
	return true
}

// mergeDocuments is merge for a log's Documents, which have no text to open or compare.
func (c *conversation) mergeDocuments(documents []lanternpost.Entry) (fits bool) {
	for _, e := range documents {
		switch {
		case e.Position < 0 || e.Position >= len(c.items):
			return false
		case standsIn(c.items[e.Position].Kind):
		case !c.items[e.Position].resembles(e):
			c.startAgain()
			return false
		case deleted(e):
			c.deleteDocument(e.Position)
		}
	}
	return true
}

func (c *conversation) deleteDocument(position int) {
	if it := &c.items[position]; !it.deleted() {
		it.erase()
		c.erased = true
		c.touch(position)
	}
}

// startAgain drops a history that the desk no longer has. The pin, the team and the audience stay.
func (c *conversation) startAgain() {
	if c.Vanished == nil {
		c.Vanished = map[lanternpost.Hash]bool{}
	}
	for _, it := range c.items {
		if it.Verdict == sealing.Verified && !unshown(it.Kind) {
			c.Vanished[it.digest()] = !it.Wider
		}
	}
	c.items = nil
	c.names = nil
	c.sent = nil
	c.thread.Heads = nil
	c.thread.Notes = nil
	c.thread.SourceSeals = false
	c.thread.EditorsSeal = false
	c.touch(0)
}

// open judges the next entry.
func (c *conversation) open(k *keyring, e lanternpost.Entry) item {
	it := item{Kind: e.Kind, ID: e.EntryID, Format: e.Format}
	switch {
	case deleted(e):
		it.erase()
		return it
	case standsIn(e.Kind) || deskNote(e):
		return it
	case e.Kind.Sealed() == 0:
		it.Verdict = sealing.Forged
		return it
	}
	sealed := e.Travelled()
	it.File = sealed.File
	own, mine := c.sent[e.Position]
	delete(c.sent, e.Position)
	if !mine || own.Entry.ID != sealed.ID || own.Entry.Kind != sealed.Kind || sealed.File != nil || !bytes.Equal(own.Entry.Body, sealed.Body) {
		own.Letter = c.unseal(k, sealed)
	}
	c.settle(&it, sealed, c.take(k, own.Letter))
	return it
}

// take judges a letter. One that has come before teaches the thread nothing, so a replay cannot turn its state back.
func (c *conversation) take(k *keyring, letter sealing.Letter) sealing.Opened {
	if c.names == nil {
		c.names = map[sealing.Name]bool{}
		for i := range c.items {
			c.names[c.items[i].Name] = c.names[c.items[i].Name] || c.items[i].Verdict == sealing.Verified
		}
	}
	if c.names[letter.Name] {
		return c.thread.With(c.thread.State).Take(&k.Trust, letter)
	}
	o := c.thread.Take(&k.Trust, letter)
	c.names[o.Name] = o.Verdict == sealing.Verified
	return o
}

// unseal also recognises the source of a conversation that was deleted, whose pin is only a keyed hash.
func (c *conversation) unseal(k *keyring, sealed sealing.Entry) sealing.Letter {
	letter := c.thread.Unseal(&k.Trust, sealed)
	if c.blinded() && c.blind(letter.Anchor) == c.thread.Anchor {
		c.thread.Anchor = letter.Anchor
	}
	return letter
}

// blinded reports that the pin may be a keyed hash.
func (c *conversation) blinded() bool {
	return c.thread.Anchor != sealing.Fingerprint{} && c.thread.Source == sealing.Identity{}
}

// fingerprint returns the source's, or zero if no verified entry shows that the pin is more than a keyed hash.
func (c *conversation) fingerprint() sealing.Fingerprint {
	if c.blinded() && !slices.ContainsFunc(c.items, func(it item) bool { return it.Kind == lanternpost.FromEditor && it.Verdict == sealing.Verified }) {
		return sealing.Fingerprint{}
	}
	return c.thread.Anchor
}

// settle gives an item its verdict.
func (c *conversation) settle(it *item, sealed sealing.Entry, o sealing.Opened) {
	*it = it.with(o)
	if inTime, had := c.Vanished[it.digest()]; had {
		delete(c.Vanished, it.digest())
		it.Verdict = sealing.Verified // even if its writer has left since
		it.Wider = !inTime
	}
	switch {
	case !it.Verdict.Good():
		it.Sealed = &sealed
	case unshown(it.Kind):
		c.keepCopy(copied{it.Kind, it.ID, o.Serial, sealed.Body})
	}
	if unshown(it.Kind) && it.Signer != (sealing.Fingerprint{}) || it.Serial > c.thread.Audience.Serial {
		c.row.Judged = 0 // it may change other verdicts
	}
}

func (c *conversation) keepCopy(entry copied) {
	if !slices.ContainsFunc(c.Copies, func(had copied) bool { return had.ID == entry.ID }) {
		c.Copies = append(c.Copies, entry)
	}
}

// rejudge tries the introduction, and the entries with bad verdicts if a list, a key or a share has come since they were last tried.
func (c *conversation) rejudge(k *keyring) {
	c.introduce(k)
	c.adoptTeam()
	for again := c.row.Judged != k.stamp; again; {
		shares := len(c.thread.Shares)
		seen := c.thread.Seen
		serial := c.thread.Audience.Serial
		c.reopen(k)
		c.introduce(k)
		c.row.Judged = k.stamp
		again = len(c.thread.Shares) > shares || c.thread.Audience.Serial > serial || c.thread.Seen > seen && c.thread.AudienceMissing()
	}
}

func (c *conversation) reopen(k *keyring) {
	for i := range c.items {
		it := &c.items[i]
		was := it.Verdict
		if it.Sealed == nil {
			c.retakeAudience(k, i)
			continue
		}
		if it.Format == lanternpost.SealedBody {
			c.settle(it, *it.Sealed, c.take(k, c.unseal(k, *it.Sealed)))
		} else {
			c.settle(it, *it.Sealed, c.thread.Reopen(&k.Trust, *it.Sealed, was))
		}
		// The thread has judged it by today's audience, which may be later than the entry.
		it.Wider = it.Wider && !slices.ContainsFunc(c.items[i:], func(later item) bool { return later.Kind == lanternpost.Audience && later.Verdict == sealing.Verified })
		c.relist = true
		if it.Verdict != was {
			c.touch(i)
		}
	}
}

func (c *conversation) introduce(k *keyring) {
	given := c.row.Introduction
	if c.thread.Source != (sealing.Identity{}) || given.Body == nil {
		return
	}
	sealed := sealing.Entry{ID: sealing.EntryID(given.ID), Kind: sealing.KindIntroduction, Format: sealing.FormatSealed, Body: given.Body}
	if o := c.thread.Take(&k.Trust, c.unseal(k, sealed)); o.Verdict == sealing.Verified {
		c.Introduction = o.Shared
		c.touch(len(c.items))
	}
}

// text returns what can be found of an item: all that a page shows, if only on request.
func (c *conversation) text(it *item) []byte {
	if c.thread.Revise(it.Verdict) == sealing.Forged || unshown(it.Kind) {
		return nil
	}
	return it.words()
}

// listing returns the row, with all that the program itself says in it.
func (c *conversation) listing() folder.Row {
	row := c.row
	row.Anchor = c.fingerprint()
	row.Team = c.thread.Team
	row.Preview = nil
	row.Closed = false
	row.Lost = nil
	if c.thread.Source != (sealing.Identity{}) {
		row.Introduction = filing.Introduction{}
	}
	row.Doubtful = row.Introduction.Body != nil
	for i := range c.items {
		it := &c.items[i]
		row.Doubtful = row.Doubtful || it.Sealed != nil
		row.Closed = row.Closed || it.Verdict == sealing.NoKey && !unshown(it.Kind)
		if it.Kind == lanternpost.Lost && row.Lost == nil {
			row.Lost = new(i)
		}
		switch {
		case it.Kind >= lanternpost.Note:
		case it.Verdict == sealing.Former:
			row.Preview = nil
		default:
			row.Preview = c.text(it)
		}
	}
	row.Preview = slices.Clone(row.Preview[:min(len(row.Preview), previewSize)])
	row.Held = len(c.items)
	result := c.outcome()
	if result == holed {
		row.Held = c.firstHole()
	}
	if result != whole || len(c.lacking()) > 0 {
		row.Stamp = 0
	}
	return row
}
