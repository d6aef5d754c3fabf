package newsroom

// The time at which a message came or went can be matched with someone else's record of who was
// online. Editors need it only while the exchange is fresh, so old entries keep just their day.
//
// Entries never change, and most are in the archive. So an entry's time of day is masked under a key for
// its day. Each day's key is the hash of the day's before, and the head has only the earliest that is still
// wanted. Moving that on takes the time from every copy of the older entries.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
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
			g.Go(func() error { return unlessAbsent(callBlur.tell(ctx, n, session, before)) })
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

// A clockKey masks the times of one conversation's entries on one day.
type clockKey [16]byte

// later returns the key of so much later a day.
func (k clockKey) later(by time.Duration) clockKey {
	for range by / day {
		sum := sha256.Sum256(k[:])
		k = clockKey(sum[:])
	}
	return k
}

// pad returns what masks the time of the run at a position, on a day that is still sharp.
func (h *head) pad(position int, on time.Time) int64 {
	const bitsInADay = 47 // of nanoseconds
	key := h.Clock.later(on.Sub(h.Sharp))
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(key[:], uint64(position)))
	return int64(binary.BigEndian.Uint64(sum[:]) >> (64 - bitsInADay))
}

// mask returns the Day and the Hour of the run at a position, from a time that stamp gave.
func (h *head) mask(position int, t time.Time) (days int, hour int64) {
	on := DayOf(t)
	days = int(time.Duration(on.UnixNano()) / day)
	if on.Before(h.Sharp) { // the clock has gone back
		return days, 0
	}
	return days, int64(t.Sub(on)) ^ h.pad(position, on)
}

// timeOf returns the time of the run at a position, or its day if that is all that is left.
func (h *head) timeOf(position int, r run) (t time.Time, dayOnly bool) {
	on := time.Unix(0, 0).UTC().Add(time.Duration(r.Day) * day)
	if position < h.Blurred || on.Before(h.Sharp) {
		return on, true
	}
	return on.Add(time.Duration(r.Hour ^ h.pad(position, on))), false
}

// stamp returns the time for something that the conversation is to record, and notes that it has one to blur.
func (s *step) stamp() time.Time {
	now := s.n.now()
	today := DayOf(now)
	if s.Sharp.IsZero() {
		s.Sharp = today
		rand.Read(s.Clock[:])
	}
	if today.After(s.Stamped) {
		s.Stamped = today
	}
	return now
}

// blur forgets every time of day from before the start of a day.
func (s *step) blur(before time.Time) error {
	if s.Stage != live || s.Sharp.IsZero() || !s.Sharp.Before(before) {
		return nil
	}
	if s.Opened.Before(before) {
		s.Opened = DayOf(s.Opened)
		s.openPage() // for its spare
	}
	if !s.Changed.IsZero() && s.Changed.Before(before) {
		s.Changed = DayOf(s.Changed)
	}
	if s.Returned.Before(before) {
		s.Returned = time.Time{} // it matters only for the rest that follows a return
	}
	if s.Active.Before(before) {
		s.Active = DayOf(s.Active).Add(day - time.Second) // the day's end, so that nothing expires early
	}
	s.Clock = s.Clock.later(before.Sub(s.Sharp))
	s.Sharp = before
	if s.Stamped.Before(before) {
		s.Sharp = time.Time{}
		s.Clock = clockKey{}
		s.Blurred = s.Entries
	}
	s.dirty = true
	return nil
}
