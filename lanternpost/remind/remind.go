// Package remind tells editors, at fixed times, to look at the desk: by mail, or by a webhook.
//
// It promises that a reminder says nothing of any tip. It cannot: the package imports nothing of
// the newsroom, and a reminder is made from the settings, the time and the public key list alone. So a mail provider
// learns nothing of tips from its words, its size or its timing.
package remind

import (
	"context"
	"errors"
	"fmt"
	"time"
	_ "time/tzdata" // for a server that has no zones of its own
)

// A Reminder is one time's message.
type Reminder struct {
	Due  time.Time
	Desk string // the address at which editors sign in
	// Warning, if set, is about the editors' key list, which is public.
	Warning string
	// Reached, if set, has the recipients of earlier tries. A channel passes over those, and adds any that it reaches.
	Reached map[string]bool
}

const subject = "Time to look at the desk"

func (r Reminder) text() string {
	text := subject + ": " + r.Desk + "\n\nThis is sent at fixed times, whether or not anything has come."
	if r.Warning != "" {
		text += "\n\nWarning: " + r.Warning + "."
	}
	return text
}

// id is the same for every copy, so that a receiver can drop a second one.
func (r Reminder) id() string { return "lanternpost-" + r.Due.UTC().Format("20060102T150405Z") }

// A Channel is one way to reach the editors. Its errors say what to do next, and hold no secret.
type Channel interface {
	// Name is "mail" or "webhook".
	Name() string
	// Send stops when ctx ends. It may report an error although it has sent: some recipients were refused.
	// It does not count as sent while a recipient has only been put off.
	Send(ctx context.Context, r Reminder) (sent bool, err error)
	// Check goes as far as it can without sending anything.
	Check(ctx context.Context) error
}

// A Schedule is some times of every day.
type Schedule struct {
	times []time.Time // only their hours and minutes count
	zone  *time.Location
}

// ParseSchedule reads times such as "08:30", in a zone such as "Europe/Paris". No zone is UTC.
func ParseSchedule(times []string, zone string) (s Schedule, err error) {
	if len(times) == 0 {
		return s, errors.New(`set times to when reminders go out, such as ["08:00", "16:00"]`)
	}
	for _, text := range times {
		t, err := time.Parse("15:04", text)
		if err != nil {
			return s, fmt.Errorf(`%q is not a time of day: write it by the 24-hour clock, as "16:00"`, text)
		}
		s.times = append(s.times, t)
	}
	s.zone, err = time.LoadLocation(zone)
	if err != nil {
		return s, fmt.Errorf(`there is no zone %q: name one such as "Europe/Paris"`, zone)
	}
	return s, nil
}

// Latest returns the last of its times that is not after now.
func (s Schedule) Latest(now time.Time) (latest time.Time) {
	year, month, today := now.In(s.zone).Date()
	for _, day := range []int{today - 1, today} {
		for _, t := range s.times {
			due := time.Date(year, month, day, t.Hour(), t.Minute(), 0, 0, s.zone)
			if !due.After(now) && due.After(latest) {
				latest = due
			}
		}
	}
	return latest
}
