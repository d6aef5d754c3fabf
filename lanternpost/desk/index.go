package desk

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/google/btree"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

// An index is the inbox: every conversation's summary, and a sketch of its words.
// The lists are kept in order as conversations change, so a page costs the same
// however many there are. Whatever takes an editor's name gives only what that editor may see.
type index struct {
	mu       sync.RWMutex
	rows     map[lanternpost.ID]*row
	lists    map[shelf]*btree.BTreeG[placed] // none is empty
	caughtUp map[string]int                  // how many of the unread list each editor has read to the end
	sessions map[wick.SessionID]*holder
	waiting  map[lanternpost.ID]chan struct{} // closed at the conversation's next change
}

// A row is never changed, only replaced, so it can be used without the lock.
type row struct {
	newsroom.Summary
	holder *holder
}

// A holder is a session that holds a conversation, or is about to.
type holder struct {
	session wick.SessionID
	id      lanternpost.ID
	words   sketch // under the index's lock
}

// A list is the conversations of one view, of one editor's "mine", or of one label in the inbox.
type list struct{ view, editor, label string }

// A shelf is the part of a list that is open to all, or the part that is restricted and admits one
// editor. An editor is only ever shown those two, so there is no filter to forget.
type shelf struct {
	list
	only string // that editor
}

func shelvesFor(editor string, l list) [2]shelf { return [2]shelf{{l, ""}, {l, editor}} }

// shelves returns those that the row is on.
func (r *row) shelves() (on []shelf) {
	for _, l := range r.lists() {
		if !r.Restricted() {
			on = append(on, shelf{list: l})
		}
		for _, editor := range r.Editors {
			on = append(on, shelf{l, editor})
		}
	}
	return on
}

// lists returns those that the row is in.
func (r *row) lists() []list {
	switch {
	case r.Spam:
		return []list{{view: viewSpam}}
	case r.Entries == 0: // there is nothing to read, and sessions are cheap
		return []list{{view: viewSilent}}
	}
	in := []list{{view: viewInbox}, {view: viewMine, editor: r.Assignee}}
	if r.Assignee == "" {
		in[1].view = viewUnassigned
	}
	if r.Arrived > 0 { // each editor's view leaves out what that editor has read
		in = append(in, list{view: viewUnread})
	}
	if r.Count[lanternpost.Upload] > 0 {
		in = append(in, list{view: viewDocuments})
	}
	for _, label := range r.Labels {
		in = append(in, list{view: viewInbox, label: label})
	}
	return in
}

// A place is a position in a list, where the latest comes first. A page starts
// after one, and so stays where it is while new conversations arrive above it.
type place struct {
	active int64
	id     lanternpost.ID
}

// top is before every conversation's place.
var top = place{active: math.MaxInt64}

func placeOf(s *newsroom.Summary) place { return place{s.Active.UnixNano(), s.ID} }
func (r *row) place() place             { return placeOf(&r.Summary) }

// compare is negative if p comes first.
func (p place) compare(q place) int {
	if p.active != q.active {
		return cmp.Compare(q.active, p.active)
	}
	return bytes.Compare(p.id[:], q.id[:])
}

type placed struct {
	place
	row *row
}

func (p placed) before(q placed) bool { return p.compare(q.place) < 0 }

func newIndex() *index {
	return &index{
		rows: make(map[lanternpost.ID]*row), lists: make(map[shelf]*btree.BTreeG[placed]), caughtUp: make(map[string]int),
		sessions: make(map[wick.SessionID]*holder), waiting: make(map[lanternpost.ID]chan struct{}),
	}
}

// memory returns about how many bytes the index takes.
func (x *index) memory() int64 {
	// A holder and its sketch, a row, its places in the lists, and its keys in the tables that lead to it.
	const perSession = 1500
	x.mu.RLock()
	defer x.mu.RUnlock()
	return int64(len(x.sessions)) * perSession
}

func (x *index) holder(session wick.SessionID) *holder {
	h := x.sessions[session]
	if h == nil {
		h = &holder{session: session}
		x.sessions[session] = h
	}
	return h
}

// setSummary follows [newsroom.Newsroom.Watch].
func (x *index) setSummary(session wick.SessionID, s *newsroom.Summary) {
	x.mu.Lock()
	defer x.mu.Unlock()
	h := x.holder(session)
	if r := x.rows[h.id]; s != nil && s.ID != h.id && r != nil && r.holder == h {
		x.remove(r) // it has been set apart, under another ID
	}
	if s == nil {
		delete(x.sessions, session)
		if r := x.rows[h.id]; r != nil && r.holder == h {
			x.remove(r)
		}
	} else if r := x.rows[s.ID]; r == nil || r.holder == h || r.Returns <= s.Returns {
		if r != nil {
			x.remove(r)
		}
		h.id = s.ID
		x.insert(&row{*s, h})
	}
	if c := x.waiting[h.id]; c != nil {
		close(c)
		delete(x.waiting, h.id)
	}
}

func (x *index) insert(r *row) {
	const degree = 32 // of the trees; it matters little
	x.rows[r.ID] = r
	x.countReaders(r, +1)
	for _, l := range r.shelves() {
		if x.lists[l] == nil {
			x.lists[l] = btree.NewG(degree, placed.before)
		}
		x.lists[l].ReplaceOrInsert(placed{r.place(), r})
	}
}

func (x *index) remove(r *row) {
	delete(x.rows, r.ID)
	x.countReaders(r, -1)
	for _, l := range r.shelves() {
		x.lists[l].Delete(placed{place: r.place()})
		if x.lists[l].Len() == 0 {
			delete(x.lists, l)
		}
	}
}

func (x *index) countReaders(r *row, change int) {
	if r.Spam {
		return
	}
	for editor := range r.Read {
		if r.Unread(editor) == 0 && r.Admits(editor) {
			x.caughtUp[editor] += change
		}
	}
}

// setEntry follows [newsroom.Newsroom.WatchEntries].
func (x *index) setEntry(session wick.SessionID, e *lanternpost.Entry) {
	var s sketch
	if e != nil {
		s = sketchOf(searchable(*e))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	h := x.holder(session)
	for i := range s {
		h.words[i] |= s[i]
	}
	// The two watches race, so a session's last entries may come after its summary has gone.
	if e == nil && h.id == (lanternpost.ID{}) {
		delete(x.sessions, session)
	}
}

// changed returns a channel that is closed at a known conversation's next change.
func (x *index) changed(editor string, id lanternpost.ID) <-chan struct{} {
	x.mu.Lock()
	defer x.mu.Unlock()
	if r := x.rows[id]; r == nil || !r.Admits(editor) {
		return nil
	}
	if x.waiting[id] == nil {
		x.waiting[id] = make(chan struct{})
	}
	return x.waiting[id]
}

// walk yields the rows of a list that come after a place, and that keep wants.
// It holds the lock while it calls keep, and not while it yields.
func (x *index) walk(editor string, l list, after place, keep func(*row) bool) iter.Seq[*row] {
	wanted := func(r *row) bool { return (l.view != viewUnread || r.Unread(editor) > 0) && keep(r) }
	return func(yield func(*row) bool) {
		shelves := shelvesFor(editor, l)
		open := x.next(shelves[0], after, wanted)
		own := x.next(shelves[1], after, wanted)
		for open != nil || own != nil {
			first := open
			if open == nil || own != nil && own.place().compare(open.place()) < 0 {
				first = own
			}
			if !yield(first) {
				return
			}
			// Both move on if the conversation went from one shelf to the other just now.
			if open != nil && open.ID == first.ID {
				open = x.next(shelves[0], first.place(), wanted)
			}
			if own != nil && own.ID == first.ID {
				own = x.next(shelves[1], first.place(), wanted)
			}
		}
	}
}

func (x *index) next(s shelf, after place, keep func(*row) bool) (found *row) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if rows := x.lists[s]; rows != nil {
		rows.AscendGreaterOrEqual(placed{place: after}, func(p placed) bool {
			if p.place != after && keep(p.row) {
				found = p.row
			}
			return found == nil
		})
	}
	return found
}

// all returns every conversation's row, restricted or not, in no order.
func (x *index) all() []*row {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Collect(maps.Values(x.rows))
}

// row returns a conversation's row, restricted or not, or nil.
func (x *index) row(id lanternpost.ID) *row {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.rows[id]
}

func (x *index) count(editor string, l list) (n int) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, s := range shelvesFor(editor, l) {
		if rows := x.lists[s]; rows != nil {
			n += rows.Len()
		}
	}
	if l.view == viewUnread {
		n -= x.caughtUp[editor]
	}
	return n
}

// labels counts the conversations in the inbox under each label.
func (x *index) labels(editor string) map[string]int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	labels := map[string]int{}
	for s, rows := range x.lists {
		if s.label != "" && (s.only == "" || s.only == editor) {
			labels[s.label] += rows.Len()
		}
	}
	return labels
}
