package source

import (
	"time"
)

// goodSince notes how the connection is, and returns since when it has been seen good.
func (c *Client) goodSince(tone Tone, now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tone != Good {
		c.connected = time.Time{}
		return now
	}
	if c.connected.IsZero() {
		c.connected = now
	}
	return c.connected
}
