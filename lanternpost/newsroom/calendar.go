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
	calendarKey          = "calendar"
	consultCalendarEvery = time.Second
	// calendarPatience outlasts an election.
	calendarPatience = 2 * time.Second
	// clocksPatience is longer than authorities take to tell a node the time, so that an ordinary start dates nothing by a guess.
	clocksPatience = 3 * time.Second
)

// Date returns the date for a record that is made now. It is not counted if the node has yet to learn a time
// on which the clocks agree. Nothing may then be deleted for its age.
func (n *Newsroom) Date() (date time.Time, counted bool) {
	if n.calendar.Load().slept(time.Now()) {
		n.consultCalendar(n.ctx)
	}
	network, agreed := n.node.AgreedTime()
	return n.calendar.Load().Date(time.Now(), calendar.Clocks{Network: network, Agreed: agreed})
}

func (n *Newsroom) guessing() bool {
	_, counted := n.Date()
	return !counted
}

// A consulted calendar has the instant at which it was made.
type consulted struct {
	calendar.Calendar
	at time.Time
}

// slept reports that the machine's time of day has left its monotonic clock behind, as it does in a suspension.
func (c *consulted) slept(now time.Time) bool {
	return now.Round(0).Sub(c.at.Round(0))-now.Sub(c.at) > consultCalendarEvery
}

func (c *consulted) consult(now time.Time, clocks calendar.Clocks, r *calendar.Record) (next calendar.Calendar, due bool) {
	if now.Sub(c.at) > calendar.SaveEvery {
		return c.Absent().Consult(now, clocks, r)
	}
	return c.Consult(now, clocks, r)
}

// DatedBefore returns a date such that all which this cell has dated earlier is truly of some age, to the day.
// Time counts only if one of the cell's nodes saw it pass.
func (n *Newsroom) DatedBefore(ctx context.Context, age time.Duration) (time.Time, error) {
	record, _, err := n.readCalendar(ctx)
	if err != nil {
		return time.Time{}, err
	}
	n.calendar.Load().consult(time.Now(), n.clocks(), &record) // for what is yet to be saved
	return record.Before(age), nil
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

// consultCalendar brings the calendar and the record up to date. If it cannot, the node counts on as it was.
func (n *Newsroom) consultCalendar(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, calendarPatience)
	defer cancel()
	for {
		record, e, err := n.readCalendar(ctx)
		if err != nil {
			return
		}
		now := time.Now()
		next, due := n.calendar.Load().consult(now, n.clocks(), &record)
		if due {
			value, _ := json.Marshal(record) // it always encodes
			err = n.node.Swap(ctx, intake.Entry{Key: calendarKey, Value: value, Version: e.Version})
		}
		if err == nil {
			n.calendar.Store(&consulted{next, now})
		}
		if !errors.Is(err, intake.ErrConflict) {
			return
		}
	}
}

// startCalendar gives the node a date. If the spool takes no write just now it takes no record either, and keepCalendar tries again.
func (n *Newsroom) startCalendar() {
	now := time.Now()
	n.calendar.Store(&consulted{calendar.Guess(now, n.clocks()), now})
	n.consultCalendar(n.ctx)
	for n.guessing() && time.Since(now) < clocksPatience && sleep(n.ctx, askAgain) == nil {
	}
}

func (n *Newsroom) keepCalendar() {
	for sleep(n.ctx, consultCalendarEvery) == nil {
		n.consultCalendar(n.ctx)
	}
}
