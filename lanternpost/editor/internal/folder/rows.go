package folder

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"unique"

	"github.com/google/btree"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
)

// A Row is all that memory has of a conversation that is not in use. It is never changed, only replaced.
type Row struct {
	// Summary is the desk's, with this program's own preview.
	filing.Summary
	// Anchor is the source's fingerprint, or zero.
	Anchor [16]byte `json:",omitzero"`
	Team   uint16   `json:",omitempty"`
	// Held counts the entries that need not be fetched again. Stamp is the log's, once that is all of them.
	Held  int
	Stamp uint64
	// Shredded counts the deleted documents whose names the index no longer has.
	Shredded int32 `json:",omitempty"`
	// Doubtful says that some entry did not verify, and Judged names the keys and the list with which that was tried.
	Doubtful bool   `json:",omitempty"`
	Judged   uint64 `json:",omitempty"`
	// Closed says that it has a text for which there is no key.
	Closed bool `json:",omitempty"`
	// Lost is the position of the first entry that the desks had lost when it was fetched, if there is any.
	Lost *int `json:",omitempty"`
	// Cell is the one that has named it. A row with none may be an earlier release's, and is fetched and indexed again.
	Cell *wick.Cell `json:",omitempty"`

	slot   uint32 // its number on the disk
	place  filing.Place
	filing unique.Handle[filing.Filing]
}

// rows lists the conversations. It is ahead of the disk by the writes that wait.
type rows struct {
	mu       sync.Mutex
	lastSlot uint32
	byID     map[lanternpost.ID]*Row
	byAnchor map[[16]byte][]lanternpost.ID
	byPlace  *btree.BTreeG[*Row]
	tally    map[unique.Handle[filing.Filing]]int
}

func newRows() *rows {
	const degree = 32 // it matters little
	return &rows{
		byID: map[lanternpost.ID]*Row{}, byAnchor: map[[16]byte][]lanternpost.ID{}, tally: map[unique.Handle[filing.Filing]]int{},
		byPlace: btree.NewG(degree, func(a, b *Row) bool { return a.place.Compare(b.place) < 0 }),
	}
}

// List puts a row in the place of any that has its ID. It reaches the disk with [Index.Write].
func (t *rows) List(r Row) *Row {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.remove(r.ID); old != nil {
		r.slot = old.slot
	} else {
		r.slot = t.lastSlot + 1
	}
	t.add(&r)
	return &r
}

// Unlist takes a row out, and returns it or nil. It leaves the disk with [Index.Write].
func (t *rows) Unlist(id lanternpost.ID) *Row {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.remove(id)
}

func (t *rows) add(r *Row) {
	r.place = r.Place()
	r.filing = unique.Make(r.Filing())
	t.lastSlot = max(t.lastSlot, r.slot)
	t.byID[r.ID] = r
	t.byPlace.ReplaceOrInsert(r)
	t.tally[r.filing]++
	if r.Anchor != [16]byte{} {
		t.byAnchor[r.Anchor] = append(t.byAnchor[r.Anchor], r.ID)
	}
}

func (t *rows) remove(id lanternpost.ID) *Row {
	r := t.byID[id]
	if r == nil {
		return nil
	}
	delete(t.byID, id)
	t.byPlace.Delete(r)
	t.tally[r.filing]--
	if t.tally[r.filing] == 0 {
		delete(t.tally, r.filing)
	}
	t.byAnchor[r.Anchor] = slices.DeleteFunc(t.byAnchor[r.Anchor], func(other lanternpost.ID) bool { return other == id })
	if len(t.byAnchor[r.Anchor]) == 0 {
		delete(t.byAnchor, r.Anchor)
	}
	return r
}

// Row returns a conversation's row, or nil.
func (t *rows) Row(id lanternpost.ID) *Row {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// Anchored returns the conversations of one source.
func (t *rows) Anchored(anchor [16]byte) []lanternpost.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.byAnchor[anchor])
}

// Rows yields those of some filings that come after a place, in order, as they are at this instant.
func (t *rows) Rows(after filing.Place, wanted func(filing.Filing) bool) iter.Seq[*Row] {
	t.mu.Lock()
	instant := t.byPlace.Clone() // nothing is copied until it changes
	filings := maps.Clone(t.tally)
	t.mu.Unlock()
	maps.DeleteFunc(filings, func(f unique.Handle[filing.Filing], _ int) bool { return !wanted(f.Value()) })
	return func(yield func(*Row) bool) {
		instant.AscendGreaterOrEqual(&Row{place: after}, func(r *Row) bool {
			return len(filings) > 0 && (filings[r.filing] == 0 || r.place == after || yield(r))
		})
	}
}
