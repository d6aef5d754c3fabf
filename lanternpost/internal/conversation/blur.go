package conversation

// The time at which a message came or went can be matched with someone else's record of who was
// online. Editors need it only while the exchange is fresh, so old entries keep just their day.
//
// Entries never change, and most are in the archive. So an entry's time of day is masked under a key for
// its day. Each day's key is the hash of the day's before, and the head has only the earliest that is still
// wanted. Moving that on takes the time from every copy of the older entries.

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"time"
)

const day = 24 * time.Hour

// DayOf returns the start of a time's day, in UTC.
func DayOf(t time.Time) time.Time { return t.UTC().Truncate(day) }

// later returns the key of so much later a day.
func (k ClockKey) later(by time.Duration) ClockKey {
	for range by / day {
		sum := sha256.Sum256(k[:])
		k = ClockKey(sum[:])
	}
	return k
}

// pad returns what masks the time of the run at a position, on a day that is still sharp.
func (h *Head) pad(position int, on time.Time) int64 {
	const bitsInADay = 47 // of nanoseconds
	key := h.Clock.later(on.Sub(h.Sharp))
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(key[:], uint64(position)))
	return int64(binary.BigEndian.Uint64(sum[:]) >> (64 - bitsInADay))
}

// mask returns the Day and the Hour of the run at a position, from a time that stamp gave.
func (h *Head) mask(position int, t time.Time) (days int, hour int64) {
	on := DayOf(t)
	days = int(time.Duration(on.UnixNano()) / day)
	if on.Before(h.Sharp) { // the clock has gone back
		return days, 0
	}
	return days, int64(t.Sub(on)) ^ h.pad(position, on)
}

// timeOf returns the time of the run at a position, or its day if that is all that is left.
func (h *Head) timeOf(position int, r Run) (t time.Time, dayOnly bool) {
	on := time.Unix(0, 0).UTC().Add(time.Duration(r.Day) * day)
	if position < h.Blurred || on.Before(h.Sharp) {
		return on, true
	}
	return on.Add(time.Duration(r.Hour ^ h.pad(position, on))), false
}

// stamp returns the time for something that the conversation is to record, and notes that it has one to blur.
func (s *Step) stamp() time.Time {
	s.Guessed = s.Guessed || s.world.Guessing != nil && s.world.Guessing()
	now := s.world.Now()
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

// Blur forgets every time of day from before the start of a day.
func (s *Step) Blur(before time.Time) {
	if s.Stage != Live || s.Sharp.IsZero() || !s.Sharp.Before(before) {
		return
	}
	if s.Opened.Before(before) {
		s.Opened = DayOf(s.Opened)
	}
	maps.DeleteFunc(s.Unmarked, func(_ string, nanos int) bool { return int64(nanos) < before.UnixNano() })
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
		s.Clock = ClockKey{}
		s.Blurred = s.Entries
	}
	s.dirty = true
}
