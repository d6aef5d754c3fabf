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
)

func (c *Catalogue) noteSample(i int) {
	h := head{Stage: live, Summary: Summary{Entries: 1, Arrived: 1, Active: time.Unix(int64(i/7), 0), Read: map[string]int{"ada": i % 2}}}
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

func TestAReturnKeepsOneCard(t *testing.T) {
	c := newCatalogue()
	id := lanternpost.ID{1}
	old := wick.SessionID{1}
	later := wick.SessionID{2}
	c.note(later, &head{Stage: live, Summary: Summary{ID: id, Returns: 1}})
	c.note(old, &head{Stage: frozen, Summary: Summary{ID: id}})
	c.note(old, &head{})
	if card := c.Card(id); card == nil || card.Session != later {
		t.Fatalf("the card is %+v", card)
	}
	c.note(later, &head{Stage: live, Summary: Summary{ID: lanternpost.ID{2}}})
	if c.Card(id) != nil {
		t.Error("one that was set apart is still under its old ID")
	}
	c.note(later, &head{Stage: deleting})
	if c.bySession.Len()+c.byID.Len()+c.byPlace.Len()+len(c.tally) > 0 {
		t.Error("a deleted conversation is remembered")
	}
}

// A conversation that was deleted may be back, with any number of returns. A head from a spare has only the day of its opening.
func TestOfTwoSessionsWithOneIDTheLaterIsListed(t *testing.T) {
	noon := time.Date(2026, 3, 4, 12, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct{ earlier, later Summary }{
		"begun anew":               {Summary{Opened: noon}, Summary{Opened: noon.Add(time.Minute)}},
		"begun anew after returns": {Summary{Opened: noon, Returns: 2}, Summary{Opened: noon.Add(time.Minute)}},
		"returned":                 {Summary{Opened: noon}, Summary{Opened: noon, Returns: 1}},
		"returned, from a spare":   {Summary{Opened: noon}, Summary{Opened: DayOf(noon), Returns: 1}},
	} {
		for _, order := range [][]byte{{1, 2}, {2, 1}} {
			c := newCatalogue()
			for _, n := range order {
				c.note(wick.SessionID{n}, &head{Stage: live, Summary: []Summary{1: test.earlier, 2: test.later}[n]})
			}
			if card := c.Card(lanternpost.ID{}); card.Session != (wick.SessionID{2}) {
				t.Errorf("%s, in the order %v: the earlier is listed", name, order)
			}
		}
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
		c.note(wick.SessionID{n}, &head{Stage: live, Summary: s})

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

func TestEveryCellIsShownAnArrivalTwiceAndNoMore(t *testing.T) {
	c := newCensus()
	cells := []wick.Cell{1, 2}
	c.add(lanternpost.ID{1})
	for round, want := range []int{1, 1, 1, 0} {
		if got := len(c.unshown(2)); got != want {
			t.Errorf("round %d shows %d", round, got)
		}
		c.markShown(1, want)
		if round >= 2 { // until then it is down
			c.markShown(2, want)
		}
		c.recount(cells)
	}
}

func TestATipThatHasYetToJoinItsLineIsOverdueAfterARestart(t *testing.T) {
	c := newCatalogue()
	c.empty()
	h := head{Summary: Summary{Entries: 1}, Stage: joining}
	c.note(wick.SessionID{1}, &h)
	c.noteWhole()
	if !c.Overdue() {
		t.Error("the cards pass for all")
	}
	h.Stage = live
	c.note(wick.SessionID{1}, &h)
	if c.Overdue() {
		t.Error("it has its card, and is still awaited")
	}
}
