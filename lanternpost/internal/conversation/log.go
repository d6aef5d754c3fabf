package conversation

// A conversation's log is its entries, which never change once they are filed. They are kept in pages:
//
//	segments in the archive (fold.go) ─ full pages, each under the key of its end ─ the open page
//
// A key costs every node memory, so messages share one: each is added to the open page, until that is
// full. A document does change. So its entry only marks its place, and its record is in a table of its own.

import (
	"iter"
	"time"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// A page is full at pageSize. Each message writes the open page again, so a larger one would cost the disk more.
	pageSize = 1 << 10
	// What one step files is written once whatever its size, and so shares a page, up to stepPageSize.
	stepPageSize = 16 << 10
	// It stops at stepPageEntries too, since a page must still fit a record once each of its entries is sealed.
	stepPageEntries = 64
	// A run is no longer than maxRun messages, nor than one long message, so that it always fits the chat's window.
	maxRun = 256
	// recordCost is what a run counts for besides its texts: about what the spool would keep for a record of its own.
	recordCost = 256
	// previewSize is about a line of an inbox.
	previewSize = 120
	// ownAuthor signs the notes that no editor has written.
	ownAuthor = "Lanternpost"
)

// size is about the bytes that the run takes.
func (r *Run) size() int {
	size := 16 + len(r.ID) + len(r.Author)
	for _, text := range r.Texts {
		size += 1 + len(text)
	}
	return size
}

// RunsFrom yields, with their positions, the runs that have an entry at or after a position.
func (p *Page) RunsFrom(from int) iter.Seq2[int, Run] {
	return func(yield func(int, Run) bool) {
		position := p.From
		for _, r := range p.Runs {
			if position+len(r.Texts) > from && !yield(position, r) {
				return
			}
			position += len(r.Texts)
		}
	}
}

// Measure returns the position after the page's last entry, and the size of its runs.
func (p *Page) Measure() (end, size int) {
	end = p.From
	for _, r := range p.Runs {
		end += len(r.Texts)
		size += r.size()
	}
	return end, size
}

// EntriesOf returns the entries of the run at a position. A document's has no Document yet.
func (h *Head) EntriesOf(position int, r Run) []tipline.Entry {
	at, dayOnly := h.timeOf(position, r)
	entries := make([]tipline.Entry, len(r.Texts))
	for i, text := range r.Texts {
		entries[i] = tipline.Entry{Position: position + i, Kind: r.Kind, Seq: r.Seq + i, Time: at, DayOnly: dayOnly, ID: r.ID, Author: r.Author, Text: text}
		r.Header.describe(&entries[i], i)
		if r.Kind == tipline.Audience { // an editors' program may have to put it back
			entries[i].Text = masked(text, h.Masks.Audiences)
		}
	}
	return entries
}

// describe completes the ith entry of a run.
func (h Header) describe(e *tipline.Entry, i int) {
	e.Format = tipline.Format(h.Format)
	if h.Entry != 0 {
		e.EntryID = tipline.EntryID(h.Entry) + tipline.EntryID(i)
	}
	if i == 0 {
		e.Refers = tipline.EntryID(h.Refers)
	}
}

// Describe completes a document's entry from its record, which may be missing.
func Describe(e *tipline.Entry, stored []byte) {
	d, err := DecodeDocument(stored)
	if err != nil {
		e.Kind = tipline.Lost
		e.Seq = 0
		e.Text = []byte("The record of a document is lost.")
		e.Format = tipline.Plain
		return
	}
	e.Document = d.Document
	e.Text = d.Text
	d.Header.describe(e, 0)
}

// openPage returns the page that takes the next entry. The step saves it again.
func (s *Step) openPage() *Page {
	if s.open != nil {
		return s.open
	}
	stored := s.tx.Get(OpenKey)
	s.openHasKey = stored != nil
	p, err := DecodePage(stored)
	s.open = &p
	// One that is missing or behind makes way for a fresh one, and what it lacks shows as lost.
	if end, _ := p.Measure(); err != nil || end != s.Entries {
		if err == nil && len(p.Runs) > 0 && end > s.Folded() && s.tx.Get(PageKey(end)) == nil {
			s.closePage(end)
		}
		p = Page{From: s.Entries}
	}
	return s.open
}

// closePage saves the open page as a full one, under the key of its end.
func (s *Step) closePage(end int) {
	s.tx.Put(PageKey(end), s.open.Encode())
	*s.open = Page{From: end}
}

// file adds a run to the log, and returns its entries. A document keeps the number that its source gave it.
func (s *Step) file(r Run) []tipline.Entry {
	p := s.openPage()
	if end, size := p.Measure(); size >= stepPageSize || size >= pageSize && end-p.From >= stepPageEntries {
		s.closePage(end)
	}
	position := s.Entries
	now := s.stamp()
	r.Day, r.Hour = s.mask(position, now)
	if r.Kind != tipline.Upload && !unshown(r.Kind) {
		r.Seq = s.Count[r.Kind]
	}
	for i := 0; i < len(r.Texts) && r.Format == format.Sealed; i++ {
		r.Texts[i] = s.maskWrap(r.Kind, r.Seq, r.Texts[i])
	}
	p.Runs = append(p.Runs, r)
	s.Unfolded += r.size()
	for _, text := range r.Texts {
		s.count(&r, text, now)
	}
	s.dirty = true
	return s.EntriesOf(position, r)
}

// note adds a note from Lanternpost itself.
func (s *Step) note(text string) {
	s.file(Run{Kind: tipline.Note, Author: ownAuthor, Texts: [][]byte{[]byte(text)}})
}

// saveOpenPage saves the open page, if the step has used it, and closes it if it is full. An empty one has no key.
func (s *Step) saveOpenPage() {
	if s.open == nil {
		return
	}
	if end, size := s.open.Measure(); size >= pageSize {
		s.closePage(end)
	}
	if len(s.open.Runs) > 0 {
		s.tx.Put(OpenKey, s.open.Encode())
	} else if s.openHasKey {
		s.tx.Delete(OpenKey)
	}
}

// pageAfter returns the first page in the spool that ends after a position. It begins after that
// position too, if the entry there is lost.
func (s *Step) pageAfter(position int) (Page, error) {
	if s.open != nil && position >= s.open.From {
		return *s.open, nil
	}
	keys := s.tx.KeysAfter(LogTable, PageKey(position), 1)
	switch {
	case s.open != nil && (len(keys) == 0 || keys[0] == OpenKey):
		return *s.open, nil
	case len(keys) == 0:
		return Page{From: s.Entries}, nil
	}
	return DecodePage(s.tx.Get(keys[0]))
}

// unfolded yields the runs that are in the spool, with their positions. It passes over what is lost.
func (s *Step) unfolded() iter.Seq2[int, Run] { return s.unfoldedFrom(0) }

func (s *Step) unfoldedFrom(position int) iter.Seq2[int, Run] {
	return func(yield func(int, Run) bool) {
		for next := max(position, s.Folded()); next < s.Entries; {
			p, err := s.pageAfter(next)
			end, _ := p.Measure()
			if err != nil || end <= next {
				return
			}
			for position, r := range p.RunsFrom(next) {
				if !yield(position, r) {
					return
				}
			}
			next = end
		}
	}
}

// count notes a new entry in the summary.
func (s *Step) count(r *Run, text []byte, now time.Time) {
	s.Entries++
	if r.plain() {
		s.PlainEnd = s.Entries
	}
	if r.Kind == tipline.Audience {
		s.AudienceEnd = s.Entries
	}
	if unshown(r.Kind) {
		s.Unshown++
		return
	}
	s.Count[r.Kind]++
	if r.Kind == tipline.FromSource || r.Kind == tipline.Upload {
		s.Arrived++
	}
	if r.Kind != tipline.Note {
		s.touch(now)
		s.Last = r.Kind
		s.preview(r.Format, text)
	}
}

// preview is the only rule that reads a body, and it reads only a plain one.
func (h *Head) preview(f format.BodyFormat, body []byte) {
	h.Preview = nil
	if f == format.Plain {
		h.Preview = body[:min(len(body), previewSize)]
	}
}

// touch notes that the conversation is in use. Expiry counts from Active, so that always moves on.
func (h *Head) touch(now time.Time) {
	if !now.After(h.Active) {
		now = h.Active.Add(time.Nanosecond)
	}
	h.Active = now
}
