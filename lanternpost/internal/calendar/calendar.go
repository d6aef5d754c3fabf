// Package calendar decides what date a newsroom's node puts on its records, and how old those surely are.
// It has no clock, goroutine or I/O.
//
// It promises that nothing counts as older than it is, to the day, whatever the clocks say. Four rules do that:
//
//  1. A node takes the date from the clocks only while they agree. In between it counts on by its monotonic clock.
//  2. A node that has nothing to count from must guess. It takes the earliest clock that is not behind its cell's last agreed time.
//  3. Dates that no node's monotonic clock saw pass are a [Doubt]. So are those that a node may have used too late.
//  4. A doubt counts towards no age.
package calendar

import (
	"slices"
	"time"
)

const (
	// SaveEvery is how often a cell saves the agreed time.
	SaveEvery = time.Minute
	// tolerance is how far clocks that agree may differ.
	tolerance = 5 * time.Second
	// leastDoubt is how much unseen time is gathered before it takes a place in the record, which has at most maxDoubts.
	leastDoubt = 10 * time.Minute
	maxDoubts  = 256
	day        = 24 * time.Hour
)

// Clocks is what a node is told of the time of day, at one instant.
type Clocks struct {
	// Network is the best guess of one who has no records, and Agreed says that it is beyond dispute.
	Network time.Time
	Agreed  bool
	// All has this machine's time, and that of each authority that it hears.
	All []time.Time
}

// A Record is what a cell keeps. It goes back with the records that it is about, at a restore.
type Record struct {
	// Agreed is an agreed time, or is counted from one. It is never a guess, so no wrong clock can bear itself out.
	Agreed time.Time `json:",omitzero"`
	// Unseen is the last stretch before Agreed, which is in doubt too.
	Unseen time.Duration `json:",omitempty"`
	// Open is the From of a doubt that has no end yet.
	Open   time.Time `json:",omitzero"`
	Doubts []Doubt   `json:",omitempty"`
}

// A Doubt is a stretch of dates that may have taken no time at all.
type Doubt struct{ From, Until time.Time }

// seen returns the date up to which all time is either known to have passed, or in a Doubt.
func (r Record) seen() time.Time { return r.Agreed.Add(-r.Unseen) }

// Before returns a date such that all which is dated earlier is truly of some age, to the day.
func (r Record) Before(age time.Duration) time.Time {
	t := r.seen()
	if !r.Open.IsZero() {
		t = earlier(t, r.Open)
	}
	latestFirst := func(a, b Doubt) int { return b.Until.Compare(a.Until) }
	for _, d := range slices.SortedFunc(slices.Values(r.Doubts), latestFirst) {
		passed := max(t.Sub(d.Until), 0)
		if passed >= age {
			break
		}
		age -= passed
		t = earlier(t, d.From)
	}
	return t.Add(-age)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// doubt sees that an open doubt covers a date, and reports whether that changed the record.
func (r *Record) doubt(date time.Time) bool {
	if !r.Open.IsZero() && !date.Before(r.Open) {
		return false
	}
	r.Open = date.Add(-tolerance).UTC()
	return true
}

// agree brings the record up to an agreed time, given the date up to which a node has seen time pass.
// It reports whether the record is due to be saved.
func (r *Record) agree(now, seen time.Time) (due bool) {
	now = now.UTC()
	due = !r.Open.IsZero() || now.Sub(r.Agreed).Abs() >= SaveEvery
	if r.Agreed.IsZero() {
		seen = now
	}
	misdated := !r.Open.IsZero() && r.Open.Before(now.Truncate(day)) // or no date was on an earlier day than the true one
	if misdated {
		seen = earlier(seen, r.Open)
	}
	r.Open = time.Time{}
	r.Agreed = now
	r.Unseen = max(now.Sub(seen), 0)
	if misdated || r.Unseen > leastDoubt || seen.Sub(now) > tolerance {
		r.leap(earlier(seen, now).UTC())
		return true
	}
	return due
}

// countOn is agree, for a date that is counted from an agreed one. A node that wakes then learns that it is behind.
func (r *Record) countOn(now, seen time.Time) (due bool) {
	due = now.Sub(r.Agreed) >= SaveEvery && now.Sub(seen) <= leastDoubt
	if due {
		r.Agreed = now.UTC()
		r.Unseen = max(now.Sub(seen), 0)
	}
	return due
}

// leap puts all from a date to Agreed in doubt. Later dates have yet to pass, or to pass again.
func (r *Record) leap(from time.Time) {
	var doubts []Doubt
	for _, d := range r.Doubts {
		if d.Until.Before(from) {
			doubts = append(doubts, d)
		} else {
			from = earlier(from, d.From)
		}
	}
	if from.Before(r.Agreed) {
		doubts = append(doubts, Doubt{from, r.Agreed})
	}
	if len(doubts) > maxDoubts { // the two oldest become one
		doubts[1].From = earlier(doubts[0].From, doubts[1].From)
		doubts = doubts[1:]
	}
	r.Doubts = doubts
	r.Unseen = 0
}

// A count is a date, and the instant on this machine at which it held.
type count struct{ date, at time.Time }

func (c count) carriedTo(now time.Time) time.Time { return c.date.Add(now.Sub(c.at)) }

// A Calendar is one node's. Its methods take this machine's time, of which they use only the monotonic reading.
type Calendar struct {
	current   count
	counted   bool  // from an agreed time
	saved     count // the record's Agreed, from when this node first read it
	seen      count // how far this node has seen time pass
	consulted time.Time
}

// Guess returns the calendar of a node that has yet to read its cell's record.
func Guess(now time.Time, clocks Clocks) Calendar {
	return Calendar{current: count{clocks.Network, now}}
}

// Date returns the date for a record. It is not counted if it is only a guess, which nothing may be deleted by.
// An agreed time that has leapt is used only after [Calendar.Consult].
func (c Calendar) Date(now time.Time, clocks Clocks) (date time.Time, counted bool) {
	date = c.current.carriedTo(now)
	if clocks.Agreed && clocks.Network.Sub(date).Abs() <= tolerance {
		return clocks.Network, true
	}
	return date, c.counted
}

// Consult returns the calendar that follows from the clocks and the cell's record, and brings that up to date.
// If the record is due, it must be saved before the new calendar is used.
func (c Calendar) Consult(now time.Time, clocks Clocks, r *Record) (next Calendar, due bool) {
	fresh := false // another node has just had the agreed time
	if c.saved.at.IsZero() || !r.Agreed.Equal(c.saved.date) {
		fresh = !c.consulted.IsZero() && now.Sub(c.consulted) < tolerance
		c.saved = count{r.Agreed, now}
		c.seen = count{c.seenIn(now, r), now}
	}
	c.consulted = now
	if c.counted && c.lags(now, clocks, r) {
		due = r.doubt(c.current.date)
	}
	switch {
	case clocks.Agreed:
		due = r.agree(clocks.Network, c.seen.carriedTo(now)) || !c.counted
		c.current = count{clocks.Network, now}
		c.counted = true
		c.seen = count{r.seen(), now}
		return c.saving(now, r, due), due
	case fresh && (!c.counted || r.Agreed.After(c.current.carriedTo(now))):
		c.current = c.saved
		c.counted = true
	case c.counted:
		c.current = count{c.current.carriedTo(now), now}
		due = r.countOn(c.current.date, c.seen.carriedTo(now)) || due
	default:
		c.current = count{c.guess(now, clocks), now}
	}
	if !c.counted || c.lags(now, clocks, r) {
		due = r.doubt(c.current.date) || due
	}
	return c.saving(now, r, due), due
}

// saving keeps a node from taking its own write for another's.
func (c Calendar) saving(now time.Time, r *Record, due bool) Calendar {
	if due && !r.Agreed.Equal(c.saved.date) {
		c.saved = count{r.Agreed, now}
	}
	return c
}

// Absent returns the calendar of a node that has not read the record for a while. Others may have stood still meanwhile,
// and then dated things by it. So this node no longer vouches for that time.
func (c Calendar) Absent() Calendar {
	c.saved = count{}
	return c
}

// seenIn returns how far time is known to have passed, by a record that has just changed. This node may have seen
// more pass than its writer did. But it cannot vouch for dates that the writer had yet to reach.
func (c Calendar) seenIn(now time.Time, r *Record) time.Time {
	own := earlier(c.seen.carriedTo(now), r.Agreed.Add(tolerance))
	if c.seen.date.IsZero() || own.Before(r.seen()) {
		return r.seen()
	}
	return own
}

// lags reports that the count may have fallen behind, as it does while its machine is suspended.
func (c Calendar) lags(now time.Time, clocks Clocks, r *Record) bool {
	latest := c.current.carriedTo(now).Add(tolerance)
	if clocks.Agreed {
		return latest.Before(clocks.Network) || latest.Before(r.Agreed)
	}
	return slices.ContainsFunc(clocks.All, latest.Before) || latest.Before(r.Agreed)
}

func (c Calendar) guess(now time.Time, clocks Clocks) time.Time {
	if c.saved.date.IsZero() {
		return clocks.Network
	}
	passed := c.saved.carriedTo(now)
	possible := slices.DeleteFunc(slices.Clone(clocks.All), passed.Add(-tolerance).After)
	if len(possible) == 0 {
		return passed
	}
	return slices.MinFunc(possible, time.Time.Compare)
}
