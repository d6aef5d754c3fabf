package migrate

// These add entries as level 4 did, with no ID of their own. A source's folder derives the same one from each.

import (
	"crypto/rand"
	"strconv"
	"strings"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const (
	pageSize    = 1 << 10
	previewSize = 120
	// recordCost is what a run of the source's counts for, besides its text.
	recordCost = 256
)

// file adds a run of one entry to the log, counts it, and returns its position. A document keeps its source's number.
func (s *session) file(r conversation.Run) (position int) {
	h := &s.head
	if s.open == nil {
		s.openPage()
	}
	if r.Kind != lanternpost.Upload {
		r.Seq = h.Count[r.Kind]
	}
	position = h.Entries
	s.add(position, r, s.now)
	h.Entries++
	h.Count[r.Kind]++
	if r.Kind == lanternpost.Note {
		return position
	}
	text := r.Texts[0]
	if r.Kind == lanternpost.FromSource {
		h.Weight[r.Kind] += format.Weight(text)
		h.Filed += int64(recordCost + len(text))
	}
	h.Arrived++
	h.Last = r.Kind
	h.Preview = text[:min(len(text), previewSize)]
	s.touch()
	return position
}

// touch moves the conversation up, since it has something that its editors have not been shown.
func (s *session) touch() {
	s.head.Active = s.head.Active.Add(time.Nanosecond)
	if s.now.After(s.head.Active) {
		s.stamp(s.now)
		s.head.Active = s.now
	}
}

// stamp notes that the conversation has a time of day to forget.
func (s *session) stamp(t time.Time) {
	h := &s.head
	day := conversation.DayOf(t)
	if h.Sharp.IsZero() {
		h.Sharp = day
		rand.Read(h.Clock[:])
	}
	if day.After(h.Stamped) {
		h.Stamped = day
	}
}

// openPage finds the page that takes the next entry. After a salvage the head may be behind the log, and
// no position must be used twice.
func (s *session) openPage() {
	h := &s.head
	open, err := conversation.DecodePage(s.Get(conversation.OpenKey))
	if err != nil {
		open = conversation.Page{}
	}
	end, _ := open.Measure()
	known := h.Entries
	h.Entries = max(h.Entries, end)
	for _, key := range s.Keys(conversation.LogTable) {
		h.Entries = max(h.Entries, positionIn(key))
	}
	for _, key := range s.Keys(conversation.DocumentTable) {
		h.Entries = max(h.Entries, positionIn(key)+1)
	}
	if h.Entries > known { // it may have missed a restriction too
		s.keepToSalvaged()
	}
	s.open = &open
	if end != h.Entries {
		if len(open.Runs) > 0 && s.Get(conversation.PageKey(end)) == nil {
			s.closePage(end)
		}
		open = conversation.Page{From: h.Entries}
	}
}

// positionIn returns the number in the key of a full page or a document, or else zero.
func positionIn(key string) int {
	_, digits, _ := strings.Cut(key, "/")
	position, _ := strconv.ParseInt(digits, 16, 0)
	return int(position)
}

func (s *session) closePage(end int) {
	s.Put(conversation.PageKey(end), s.open.Encode())
	*s.open = conversation.Page{From: end}
}

// add puts a run at the end of the open page.
func (s *session) add(position int, r conversation.Run, at time.Time) {
	if _, size := s.open.Measure(); size >= pageSize {
		s.closePage(position)
	}
	if position >= s.head.Blurred {
		s.stamp(at)
	}
	r.Day, r.Hour = s.head.Mask(position, at)
	_, before := s.open.Measure()
	s.open.Runs = append(s.open.Runs, r)
	_, after := s.open.Measure()
	s.head.Unfolded += after - before
}

// nameArrivals has each unsaved reply of a withheld history refer to the name by which its source may have it already.
func (s *session) nameArrivals() {
	h := &s.head
	if !h.NoHistory || h.Out.Saved == h.Count[lanternpost.FromEditor] {
		return
	}
	name := func(p *conversation.Page) {
		for i, r := range p.Runs {
			if r.Kind == lanternpost.FromEditor && r.Seq >= h.Out.Saved && len(r.Texts) > 0 { // a reply is a run by itself
				p.Runs[i].Refers = format.ArrivalID(s.ID, r.Seq-h.Replayed, r.Texts[0])
			}
		}
	}
	for _, key := range s.Keys(conversation.LogTable) {
		if p, err := conversation.DecodePage(s.Get(key)); err == nil {
			name(&p)
			s.Put(key, p.Encode())
		}
	}
	if s.open != nil {
		name(s.open)
	}
}
