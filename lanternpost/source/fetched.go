package source

import (
	"context"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost/words"
)

// ErrNotFetched is for a script that has given up waiting for [Client.Fetched].
var ErrNotFetched error = words.New("Lanternpost could not find out whether replies are waiting. Try again later.")

// Fetched reports whether a [Client.View] that is taken afterwards has the replies that were waiting at the newsroom.
func (c *Client) Fetched() bool {
	o := c.unlocked()
	if o == nil {
		return false
	}
	conversation := o.conversation.Status(context.Background())
	if !conversation.Ready {
		return conversation.Unknown != nil
	}
	status := conversation.Session
	unfiled := slices.ContainsFunc(status.Streams, func(s wick.StreamStatus) bool { return s.Released < s.Received })
	return status.CaughtUp && !unfiled
}
