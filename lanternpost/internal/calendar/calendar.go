// Package calendar decides what date a newsroom's node puts on its records, and how old those surely are.
// It has no clock, goroutine or I/O.
//
// It promises that nothing counts as older than it is, to the day, unless the clocks agree on a wrong time. Three rules do that:
//
//  1. A node takes the date from the clocks only while they agree. In between it counts on by its monotonic clock.
//  2. A node that has nothing to count from must guess. It takes the earliest clock that is not behind its cell's last agreed time.
//  3. Before it uses a date that may be too early, it notes a [Doubt]. What is dated within one ages only from the doubt's end.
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
	day       = 24 * time.Hour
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
	// Agreed is a time that has passed. It is never a guess, so no wrong clock can bear itself out.
	Agreed time.Time `json:",omitzero"`
	// Open is the From of a doubt that has no end yet.
	Open   time.Time `json:",omitzero"`
	Doubts []Doubt   `json:",omitempty"`
}

// A Doubt says that whatever is dated From then on may have been made as late as Until. From is the start of a day.
type Doubt struct{ From, Until time.Time }

// Before returns a date such that all which is dated earlier was truly made before a time, to the day.
func (r Record) Before(t time.Time) time.Time {
	safe := t
	if !r.Open.IsZero() && r.Open.Before(safe) {
		safe = r.Open
	}
	for _, d := range r.Doubts {
		if t.Before(d.Until) && d.From.Before(safe) {
			safe = d.From
		}
	}
	return safe
}

// doubt sees that an open doubt covers a date, and reports whether that changed the record.
func (r *Record) doubt(date time.Time) bool {
	from := date.Add(-tolerance).UTC().Truncate(day)
	if !r.Open.IsZero() && !from.Before(r.Open) {
		return false
	}
	r.Open = from
	return true
}

// agree ends the open doubt, saves the time if that is due, and reports whether that changed the record.
func (r *Record) agree(now time.Time) bool {
	if r.Open.IsZero() && now.Sub(r.Agreed).Abs() < SaveEvery {
		return false
	}
	if !r.Open.IsZero() && now.Sub(r.Open) >= day { // or no date was on another day than the true one
		shorter := func(d Doubt) bool { return !d.From.Before(r.Open) && !d.Until.After(now) }
		r.Doubts = append(slices.DeleteFunc(slices.Clone(r.Doubts), shorter), Doubt{r.Open, now.UTC()})
	}
	r.Open = time.Time{}
	r.Agreed = now.UTC()
	return true
}

// A count is a date, and the instant on this machine at which it held.
type count struct{ date, at time.Time }

func (c count) carriedTo(now time.Time) time.Time { return c.date.Add(now.Sub(c.at)) }

// A Calendar is one node's. Its methods take this machine's time, of which they use only the monotonic reading.
type Calendar struct {
	current   count
	counted   bool  // from an agreed time, and so it is never ahead
	saved     count // the record's Agreed, from when this node first read it
	consulted time.Time
	leftAt    time.Time // the count's date when the agreed time leapt past it, until the record has that doubt
}

// Leapt reports that the clocks have shown the count to be behind, and that the record does not say so yet.
func (c Calendar) Leapt() bool { return !c.leftAt.IsZero() }

// Date returns the date for a record, while the clocks do not agree. It is not counted if it is only a guess, which nothing may be deleted by.
func (c Calendar) Date(now time.Time) (date time.Time, counted bool) {
	return c.current.carriedTo(now), c.counted
}

// Hear returns the calendar that follows from the clocks alone.
func (c Calendar) Hear(now time.Time, clocks Clocks) Calendar {
	// A machine that wakes from suspension goes on with the time at which it fell asleep, and at first takes that for agreed.
	if clocks.Agreed && c.counted && !c.Leapt() && clocks.Network.Sub(c.current.carriedTo(now)) > tolerance {
		c.leftAt = c.current.date
	}
	if clocks.Agreed || c.current.at.IsZero() {
		c.current = count{clocks.Network, now}
		c.counted = clocks.Agreed
	}
	return c
}

// Consult returns the calendar that follows from the clocks and the cell's record. If it has changed the
// record, that must be saved before the new calendar is used.
func (c Calendar) Consult(now time.Time, clocks Clocks, r *Record) (next Calendar, changed bool) {
	fresh := false // another node has just had the agreed time
	if c.saved.at.IsZero() || !r.Agreed.Equal(c.saved.date) {
		fresh = !c.consulted.IsZero() && now.Sub(c.consulted) < tolerance
		c.saved = count{r.Agreed, now}
	}
	c.consulted = now
	c = c.Hear(now, clocks)
	changed = c.Leapt() && r.doubt(c.leftAt)
	c.leftAt = time.Time{}
	switch {
	case clocks.Agreed:
		return c, r.agree(clocks.Network)
	case fresh && (!c.counted || r.Agreed.After(c.current.carriedTo(now))):
		c.current = c.saved
		c.counted = true
	case !c.counted:
		c.current = count{c.guess(now, clocks), now}
	}
	// A count falls behind if its machine is suspended.
	date := c.current.carriedTo(now)
	if c.counted && !slices.ContainsFunc(clocks.All, date.Add(tolerance).Before) {
		return c, changed
	}
	return c, r.doubt(date) || changed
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
