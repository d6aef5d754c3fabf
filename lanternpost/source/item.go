package source

import (
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// unfinished reports whether e is a document that is on its way.
func unfinished(e lanternpost.Entry) bool {
	return e.Document != nil && e.Standing == lanternpost.Waiting
}

// addPace says how fast a document or a file is going, or would go.
func (c *Client) addPace(item *Item, now time.Time) {
	l := c.Language()
	if item.File.Offered {
		pacing, takes := c.timeToFetch(item.Bytes)
		item.File.Slow = pacing == wick.Stepped && takes >= longUpload && (item.File.Fetchable || item.File.Fetching)
		item.File.Forecast = l.Say("Fetching will take about {time}, or longer on a slow connection or device. It goes only while Lanternpost is open.", l.Span(takes))
	}
	if !item.Moving {
		return
	}
	item.Percent = int(100 * item.Moved / item.Bytes)
	item.Progress = l.Say("{saved} of {size}", l.Size(item.Moved), item.Size)
	if speed := c.speed(item.Position, item.Moved, now); speed >= 1 {
		left := time.Duration(min(float64(item.Bytes-item.Moved)/speed+1, 1e9)) * time.Second
		item.Progress += " · " + l.Say("{speed} a second · about {time} left", l.Size(int64(speed)), l.Span(left))
	}
}

// speedWindow is long enough to smooth over several round trips.
const speedWindow = 20 * time.Second

// A speedometer remembers how far a document had got at recent times.
type speedometer []reading

type reading struct {
	at    time.Time
	saved int64
}

// speed is in bytes a second, and zero until it is known.
func (c *Client) speed(position int, saved int64, now time.Time) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.speeds[position]
	if len(s) == 0 || now.Sub(s[len(s)-1].at) >= time.Second {
		s = append(s, reading{now, saved})
	}
	// The wait before the first bytes are saved is delay, not speed.
	for len(s) > 1 && (now.Sub(s[1].at) >= speedWindow || s[1].saved == 0) {
		s = s[1:]
	}
	c.speeds[position] = s
	if elapsed := now.Sub(s[0].at); elapsed >= 2*time.Second {
		return float64(saved-s[0].saved) / elapsed.Seconds()
	}
	return 0
}
