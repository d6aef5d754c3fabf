package desk

import (
	"bytes"
	"cmp"
	"container/heap"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

// An index is the inbox: every conversation's summary, and a sketch of its
// words. It takes about a kilobyte a conversation, however much a source writes.
type index struct {
	mu       sync.RWMutex
	rows     map[lanternpost.ID]*row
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
	id    lanternpost.ID
	words sketch // under the index's lock
}

func newIndex() *index {
	return &index{rows: make(map[lanternpost.ID]*row), sessions: make(map[wick.SessionID]*holder), waiting: make(map[lanternpost.ID]chan struct{})}
}

func (x *index) holder(session wick.SessionID) *holder {
	h := x.sessions[session]
	if h == nil {
		h = new(holder)
		x.sessions[session] = h
	}
	return h
}

func (x *index) setSummary(session wick.SessionID, s *newsroom.Summary) {
	x.mu.Lock()
	defer x.mu.Unlock()
	h := x.holder(session)
	if s == nil {
		delete(x.sessions, session)
		if r := x.rows[h.id]; r != nil && r.holder == h {
			delete(x.rows, h.id)
		}
	} else if r := x.rows[s.ID]; r == nil || r.holder == h || r.Returns <= s.Returns {
		h.id, x.rows[s.ID] = s.ID, &row{*s, h}
	}
	x.wake(h.id)
}

func (x *index) addEntry(session wick.SessionID, e lanternpost.Entry) {
	var s sketch
	for w := range words(searchable(e)) {
		s.add(w)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	h := x.holder(session)
	for i := range s {
		h.words[i] |= s[i]
	}
}

func (x *index) wake(id lanternpost.ID) {
	if c := x.waiting[id]; c != nil {
		close(c)
		delete(x.waiting, id)
	}
}

// changed returns a channel that is closed at a known conversation's next change.
func (x *index) changed(id lanternpost.ID) <-chan struct{} {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.waiting[id] == nil && x.rows[id] != nil {
		x.waiting[id] = make(chan struct{})
	}
	return x.waiting[id]
}

// list yields the rows that keep wants, the latest first. It calls keep under
// the lock. A page needs only the first few, so it uses a heap and not a sort.
func (x *index) list(keep func(*row) bool) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		x.mu.RLock()
		rows := make(queue, 0, len(x.rows))
		for _, r := range x.rows {
			if keep(r) {
				rows = append(rows, placed{r.place(), r})
			}
		}
		x.mu.RUnlock()
		for heap.Init(&rows); len(rows) > 0 && yield(heap.Pop(&rows).(placed).row); {
		}
	}
}

type placed struct {
	place place
	row   *row
}

type queue []placed

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].place.compare(q[j].place) < 0 }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(p any)        { *q = append(*q, p.(placed)) }

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// A place is a position in the inbox's order. A page starts after one, and so
// stays where it is while new conversations arrive above it.
type place struct {
	active int64
	id     lanternpost.ID
}

func (r *row) place() place { return place{r.Active.UnixNano(), r.ID} }

func (p place) compare(q place) int {
	if c := cmp.Compare(q.active, p.active); c != 0 {
		return c
	}
	return bytes.Compare(p.id[:], q.id[:])
}

// A tally is the numbers beside the inbox's views and labels.
type tally struct {
	Views  map[string]int
	Labels []labelCount
}

type labelCount struct {
	Name  string
	Count int
}

func (x *index) tally(editor string) tally {
	counts, labels := make([]int, len(views)), make(map[string]int)
	x.mu.RLock()
	for _, r := range x.rows {
		for i, v := range views {
			if v.has(r, editor) {
				counts[i]++
			}
		}
		for _, l := range r.Labels {
			if !r.Spam {
				labels[l]++
			}
		}
	}
	x.mu.RUnlock()
	t := tally{Views: make(map[string]int)}
	for i, v := range views {
		t.Views[v.Key] = counts[i]
	}
	for _, l := range slices.Sorted(maps.Keys(labels)) {
		t.Labels = append(t.Labels, labelCount{l, labels[l]})
	}
	return t
}

// A sketch is a Bloom filter of 4,096 bits. It rules a conversation out of a
// search; one that it lets through is read to be sure. With 100 different words
// in it, it lets through one wrong word in 3,000; with 500, one in 35.
type sketch [64]uint64

var sketchSeed = maphash.MakeSeed() // random, so that no source can aim at a word

func (s *sketch) add(word string) {
	h := maphash.String(sketchSeed, word)
	for range 3 {
		s[h>>6&63] |= 1 << (h & 63)
		h >>= 12
	}
}

func (s *sketch) covers(t *sketch) bool {
	for i := range s {
		if t[i] != 0 && s[i]&t[i] != t[i] {
			return false
		}
	}
	return true
}

func searchable(e lanternpost.Entry) string {
	if e.Document != nil {
		return e.Document.Name
	}
	return string(e.Text)
}

// words yields the runs of letters and digits in text, in lower case. In the
// scripts that put no spaces between words, each character is one.
func words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		text, start := strings.ToLower(text)+" ", 0
		for i, r := range text {
			alone := r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
			if !alone && (unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)) {
				continue
			}
			if start < i && !yield(text[start:i]) || alone && !yield(string(r)) {
				return
			}
			start = i + utf8.RuneLen(r) // ToLower has replaced what was invalid
		}
	}
}
