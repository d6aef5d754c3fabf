package newsroom

// This file joins the rules of package calendar to the node's clocks, and to the cell's record.

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/calendar"
)

const (
	calendarKey = "calendar"
	// hearClocksEvery is also how often a node reads the record, while the clocks do not agree.
	hearClocksEvery = time.Second
	// calendarPatience outlasts an election.
	calendarPatience = 2 * time.Second
)

// Date returns the date for a record that is made now. It is not counted if the node has yet to learn a time
// on which the clocks agree. Nothing may then be deleted for its age.
func (n *Newsroom) Date() (date time.Time, counted bool) {
	if now, agreed := n.node.AgreedTime(); agreed {
		return now, true
	}
	return n.calendar.Load().Date(time.Now())
}

// DatedBefore returns a date such that all which this cell has dated earlier was truly made before a time, to the day.
// That is the time itself, unless clocks have been wrong.
func (n *Newsroom) DatedBefore(ctx context.Context, t time.Time) (time.Time, error) {
	record, _, err := n.readCalendar(ctx)
	if err != nil {
		return time.Time{}, err
	}
	n.calendar.Load().Consult(time.Now(), n.clocks(), &record) // for a doubt that is yet to be saved
	return record.Before(t), nil
}

func (n *Newsroom) readCalendar(ctx context.Context) (record calendar.Record, e intake.Entry, err error) {
	e, err = n.node.Get(ctx, calendarKey)
	if err == nil && e.Value != nil {
		err = json.Unmarshal(e.Value, &record)
	}
	return record, e, err
}

func (n *Newsroom) clocks() calendar.Clocks {
	network, agreed := n.node.AgreedTime()
	return calendar.Clocks{Network: network, Agreed: agreed, All: n.node.Clocks()}
}

// hearClocks reports whether they agree.
func (n *Newsroom) hearClocks() bool {
	clocks := n.clocks()
	n.calendar.Store(new(n.calendar.Load().Hear(time.Now(), clocks)))
	return clocks.Agreed
}

// consultCalendar brings the calendar and the record up to date, and reports whether that was with clocks that agree.
func (n *Newsroom) consultCalendar(ctx context.Context) (agreed bool) {
	ctx, cancel := context.WithTimeout(ctx, calendarPatience)
	defer cancel()
	for {
		record, e, err := n.readCalendar(ctx)
		if err != nil {
			return false
		}
		clocks := n.clocks()
		next, changed := n.calendar.Load().Consult(time.Now(), clocks, &record)
		if changed {
			value, _ := json.Marshal(record) // it always encodes
			err = n.node.Swap(ctx, intake.Entry{Key: calendarKey, Value: value, Version: e.Version})
		}
		if err == nil {
			n.calendar.Store(&next)
		}
		if !errors.Is(err, intake.ErrConflict) {
			return err == nil && clocks.Agreed
		}
	}
}

// startCalendar gives the node a date. If the spool takes no write just now it takes no record either, and keepCalendar tries again.
func (n *Newsroom) startCalendar() {
	n.calendar.Store(new(calendar.Calendar))
	n.hearClocks()
	n.consultCalendar(n.ctx)
}

func (n *Newsroom) keepCalendar() {
	var due time.Time
	for sleep(n.ctx, hearClocksEvery) == nil {
		if n.hearClocks() && !n.calendar.Load().Leapt() && time.Now().Before(due) {
			continue
		}
		due = time.Time{}
		if n.consultCalendar(n.ctx) {
			due = time.Now().Add(calendar.SaveEvery)
		}
	}
}
