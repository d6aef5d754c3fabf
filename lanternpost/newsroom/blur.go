package newsroom

// The time at which a message came or went can be matched with someone else's record of who was
// online. Editors need it only while the exchange is fresh, so old entries keep just their day.

import (
	"context"
	"encoding/json"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	day = 24 * time.Hour
	// maxBlurring is the most conversations that one node rewrites at once, beside its real work.
	maxBlurring = 8
)

// DayOf returns the start of a time's day, in UTC.
func DayOf(t time.Time) time.Time { return t.UTC().Truncate(day) }

// Blur takes the time of day off all that is dated before the day of a time, in the conversations that
// this node owns. It knows of them from Watch.
func (n *Newsroom) Blur(ctx context.Context, before time.Time) error {
	before = DayOf(before)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxBlurring)
	for _, session := range n.sharpBefore(before) {
		if n.node.Owns(session) {
			g.Go(func() error { return n.repeat(ctx, session, request{Op: opBlur, Before: before}) })
		}
	}
	return g.Wait()
}

func (n *Newsroom) sharpBefore(before time.Time) (sessions []wick.SessionID) {
	cards, _ := n.catalogue.Cards(Top)
	for card := range cards {
		if card.sharp != 0 && card.sharp < dayNumber(before) {
			sessions = append(sessions, card.Session)
		}
	}
	return sessions
}

// stamp returns the time for something that the conversation is to record, and notes that it has one to blur.
func (s *step) stamp() time.Time {
	now := s.n.now()
	if s.Sharp.IsZero() {
		s.Sharp = DayOf(now)
	}
	return now
}

// anyRecord is a record of the log, of whichever kind.
type anyRecord struct {
	record
	More []byte `json:",omitempty"` // as in a run
}

// blur rewrites the next batch of records from before a day, and after the last of them the head.
// It returns the last key that it rewrote, if there may be more.
func (s *step) blur(before time.Time) (last string, err error) {
	if s.Stage != live || s.Sharp.IsZero() || !s.Sharp.Before(before) {
		return "", nil
	}
	s.dirty = true
	size := 0
	for count := 0; s.Blurred < s.Entries; count++ {
		if size >= batchBytes || count == batchRecords {
			return last, nil
		}
		last = ledger.Key(s.Blurred)
		stored := s.tx.Get(last)
		entries, err := decodeEntries(stored)
		if err != nil {
			return "", err
		}
		if !entries[0].Time.Before(before) {
			break
		}
		var r anyRecord
		if err := json.Unmarshal(stored, &r); err != nil {
			return "", err
		}
		blurEntry(&r.Entry)
		ledger.Put(s.tx, last, r)
		s.Blurred += len(entries)
		size += len(stored)
	}
	s.blurHead(before)
	return "", nil
}

func blurEntry(e *lanternpost.Entry) {
	e.Time = DayOf(e.Time)
	e.DayOnly = true
}

func (h *head) blurHead(before time.Time) {
	if h.Opened.Before(before) {
		h.Opened = DayOf(h.Opened)
	}
	if h.Returned.Before(before) {
		h.Returned = time.Time{} // it matters only for the rest that follows a return
	}
	if h.Active.Before(before) {
		h.Active = DayOf(h.Active).Add(day - time.Second) // the day's end, so that nothing expires early
	}
	h.Sharp = before
	if h.Blurred == h.Entries && h.Active.Before(before) {
		h.Sharp = time.Time{}
	}
}
