package daybook

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"example.org/wick/internal/service/store/replica"
)

const (
	// maxValue is where a value's bytes cost more than its key would.
	maxValue = 4 << 10
	// A page is full at pageSize, which keeps it small enough for a salvage to mend a bad bit.
	pageSize = 11 << 10
	// maxUnposted bounds a book's memory, and the write that posts it. A full book takes no lazy change.
	maxUnposted = 1 << 20
)

// Suits reports whether a change may be saved as a note.
func Suits(c replica.Change) bool {
	return c.Lazy && !c.Delete && c.Value != nil && len(c.Value) <= maxValue
}

// A Group is the daybook's part of one write. Groups must be saved in the order in which they were formed, with none left out.
type Group struct {
	notes  []*note
	books  []*Book // of each note
	posted []*Book
}

// Add must be told of every change to a shard's keys, in order. It reports whether it has taken care of it, and
// may then keep the value. If not, the same write must make that change.
func (g *Group) Add(b *Book, c replica.Change) (taken bool) {
	if Suits(c) && b.size < maxUnposted {
		g.write(b, c.Key, c.Value, c.New)
		return true
	}
	if c.Delete && c.Prefix {
		for key := range b.unposted {
			if strings.HasPrefix(key, c.Key) {
				g.write(b, key, nil, false)
			}
		}
		return false
	}
	was, noted := b.unposted[c.Key]
	if noted {
		g.write(b, c.Key, nil, false)
	}
	return c.Delete && was.keyless
}

func (g *Group) write(b *Book, key string, value []byte, keyless bool) {
	n := &note{b.shard, b.epoch, key, value}
	b.hold(n, keyless)
	g.notes = append(g.notes, n)
	g.books = append(g.books, b)
}

// Post returns the changes that post a book. They follow all others in the write, and no Add follows them.
func (g *Group) Post(b *Book) (changes []replica.Change) {
	for _, key := range slices.Sorted(maps.Keys(b.unposted)) {
		changes = append(changes, replica.Change{Key: key, Value: b.unposted[key].value})
	}
	b.epoch++
	b.open = false
	b.unposted = map[string]unposted{}
	b.size = 0
	g.posted = append(g.posted, b)
	return append(changes, replica.Change{Key: markKey(b.shard), Value: binary.AppendUvarint(nil, b.epoch)})
}

// Pages returns the changes that save the notes. tenure has no slash, and is never used again. number rises with each of its groups.
func (g *Group) Pages(tenure string, number int64) (pages []replica.Change) {
	for notes := g.notes; len(notes) > 0; {
		var page []byte
		for len(notes) > 0 && len(page) < pageSize {
			page = notes[0].append(page)
			notes = notes[1:]
		}
		pages = append(pages, replica.Change{Key: pageKey(tenure, number, len(pages)), Value: page})
	}
	return pages
}

// Saved lets readers see the group. Those of the keys must see it already.
func (g *Group) Saved() {
	for i, n := range g.notes {
		g.books[i].show(n)
	}
	for _, b := range g.posted {
		b.mu.Lock()
		b.saved.Clear(false)
		b.mu.Unlock()
	}
}
