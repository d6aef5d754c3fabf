package daybook

import (
	"encoding/binary"
	"strings"

	"example.org/wick/internal/service/store/replica"
)

const (
	// maxValue is where a value's bytes cost more than its key would.
	maxValue = 4 << 10
	// A page or a sheet is full at pageSize, so that etcd stores it in three pages of its own.
	pageSize = 11 << 10
	// maxHeld bounds a book's memory, and the write that posts it. A full book takes no lazy change.
	maxHeld = 2 << 20
	// A spool of fewer keys than packAbove starts in a moment. Each value has its own key there, so that damage costs the least.
	packAbove = 10_000
)

// Suits reports whether a change may be saved as a note.
func Suits(c replica.Change) bool {
	return c.Lazy && !c.Delete && c.Value != nil && len(c.Value) <= maxValue
}

// A Group is the daybook's part of one write. Groups must be saved in the order in which they were formed, with none left out.
type Group struct {
	notes   []*note // for its pages
	effects []effect
}

// An effect is a note for a book's readers.
type effect struct {
	book *Book
	note *note
}

// Add must be told of every change to a shard's keys, in order. It reports whether it has taken care of it, and
// may then keep the value. If not, the same write must make that change.
func (g *Group) Add(b *Book, c replica.Change) (taken bool) {
	if Suits(c) && b.size < maxHeld {
		g.write(b, &note{key: c.Key, value: c.Value, packs: c.Packs}, c.New)
		return true
	}
	if c.Delete && c.Prefix {
		for key := range b.held {
			if strings.HasPrefix(key, c.Key) {
				g.write(b, &note{key: key}, false)
			}
		}
		return false
	}
	was, noted := b.held[c.Key]
	if noted {
		g.write(b, &note{key: c.Key}, false)
	}
	return c.Delete && was.keyless
}

func (g *Group) write(b *Book, n *note, keyless bool) {
	n.shard = b.shard
	n.epoch = b.epoch
	b.open = true
	b.hold(n, keyless)
	g.notes = append(g.notes, n)
	g.effects = append(g.effects, effect{b, n})
}

// Post returns the changes that post a book, in a spool of so many keys. They follow all others in the write, and no Add follows them.
func (g *Group) Post(b *Book, keys int64) (changes []replica.Change) {
	packing := b.sheets > 0 || keys >= packAbove
	var packed []*note
	for key, h := range b.held {
		if !packing || !h.packs {
			changes = append(changes, replica.Change{Key: key, Value: h.value})
			posted := &note{key: key}
			b.hold(posted, false)
			g.effects = append(g.effects, effect{b, posted})
			continue
		}
		packed = append(packed, h.note)
		if !h.keyless {
			changes = append(changes, replica.Change{Key: key, Delete: true})
			b.held[key] = held{h.note, true}
		}
	}
	sheets := fill(packed)
	for i, sheet := range sheets {
		changes = append(changes, replica.Change{Key: sheetKey(b.shard, i), Value: sheet})
	}
	for i := len(sheets); i < b.sheets; i++ {
		changes = append(changes, replica.Change{Key: sheetKey(b.shard, i), Delete: true})
	}
	b.sheets = len(sheets)
	b.epoch++
	b.open = false
	return append(changes, replica.Change{Key: markKey(b.shard), Value: binary.AppendUvarint(nil, b.epoch)})
}

// Pages returns the changes that save the notes. tenure has no slash, and is never used again. number rises with each of its groups.
func (g *Group) Pages(tenure string, number int64) (changes []replica.Change) {
	for i, page := range fill(g.notes) {
		changes = append(changes, replica.Change{Key: pageKey(tenure, number, i), Value: page})
	}
	return changes
}

// fill returns the pages or the sheets that some notes take.
func fill(notes []*note) (pages [][]byte) {
	for len(notes) > 0 {
		const usualNote = 256
		page := make([]byte, 0, min(len(notes)*usualNote, pageSize+usualNote))
		for len(notes) > 0 && len(page) < pageSize {
			page = notes[0].append(page)
			notes = notes[1:]
		}
		pages = append(pages, page)
	}
	return pages
}

// Saved lets readers see the group. Those of the keys must see it already.
func (g *Group) Saved() {
	for _, e := range g.effects {
		e.book.show(e.note)
	}
}
