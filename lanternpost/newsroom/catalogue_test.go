package newsroom

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

func (c *Catalogue) noteSample(i int) {
	h := head{Stage: conversation.Live, Summary: Summary{Entries: 1, Arrived: 1, Active: time.Unix(int64(i/7), 0), Read: map[string]int{"ada": i % 2}}}
	binary.BigEndian.PutUint64(h.ID[:], uint64(i)*0x9e3779b97f4a7c15)
	c.note(wick.SessionID(h.ID), &h)
}

func TestPagesStayPutWhileTipsArrive(t *testing.T) {
	c := newCatalogue()
	const total = 490
	for i := range total {
		c.noteSample(i)
	}
	seen := map[lanternpost.ID]int{}
	after := Top
	for more := true; more; {
		cards, _ := c.Cards(after)
		page := slices.Collect(cards)
		more = len(page) > 50
		for _, card := range page[:min(len(page), 50)] {
			seen[card.ID]++
			after = card.Place
		}
		c.noteSample(total + len(seen))
	}
	if len(seen) != total || slices.Max(slices.Collect(maps.Values(seen))) > 1 {
		t.Errorf("saw %d of %d, or one twice", len(seen), total)
	}
}

// A conversation from before level 5 takes its box's ID when its codename is voided.
func TestABoxHasOneCard(t *testing.T) {
	c := newCatalogue()
	box := wick.SessionID{2}
	c.note(box, &head{Stage: conversation.Live, Summary: Summary{ID: lanternpost.ID{1}}})
	c.note(box, &head{Stage: conversation.Live, Summary: Summary{ID: lanternpost.ID(box)}})
	if c.Card(lanternpost.ID{1}) != nil || c.Card(lanternpost.ID(box)) == nil {
		t.Error("it is not listed under its new ID alone")
	}
	c.note(box, &head{Stage: conversation.Deleting})
	if c.byBox.Len()+c.byID.Len()+c.byPlace.Len()+len(c.tally) > 0 {
		t.Error("a deleted conversation is remembered")
	}
}

// The lists and counts are kept up as conversations change. Here they are worked out afresh, to compare.
func TestEachEditorsListsAndCountsAreRight(t *testing.T) {
	c := newCatalogue()
	latest := map[byte]*Summary{}
	editors := []string{"ada", "adam", "nada"}
	for range 3000 {
		n := byte(rand.N(30))
		s := Summary{ID: lanternpost.ID{1, n}, Entries: 2, Arrived: 1 + rand.N(2), Active: time.Unix(rand.Int64N(9), 0), Read: map[string]int{}}
		for _, editor := range editors {
			s.Read[editor] = rand.N(s.Arrived + 1)
			if rand.N(4) == 0 {
				s.Editors = append(s.Editors, editor)
			}
		}
		latest[n] = &s
		c.note(wick.SessionID{n}, &head{Stage: conversation.Live, Summary: s})

		editor := editors[rand.N(len(editors))]
		var want, got []Place
		for _, s := range latest {
			if s.Admits(editor) && s.Unread(editor) > 0 {
				want = append(want, s.Place())
			}
		}
		slices.SortFunc(want, Place.Compare)
		unread := func(f Filing) bool { return f.Admits(editor) && !f.Readers.Has(editor) }
		cards, _ := c.Filed(Top, unread)
		for card := range cards {
			got = append(got, card.Place)
		}
		told := 0
		for filing, count := range c.Tally() {
			if unread(filing) {
				told += count
			}
		}
		if !slices.Equal(got, want) || told != len(want) {
			t.Fatalf("%s is shown %d unread and told of %d, and has %d", editor, len(got), told, len(want))
		}
	}
}

func TestAConversationTakesLittleMemory(t *testing.T) {
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const count = 50_000
	before := liveHeap()
	c := newCatalogue()
	for i := range count {
		c.noteSample(i)
	}
	if each := (liveHeap() - before) / count; each > 150 {
		t.Errorf("each takes %d bytes", each)
	}
	runtime.KeepAlive(c)
}
