package source

import (
	"context"
	"errors"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// ErrNotFetched is for a script that has given up waiting for [Client.Fetch].
var ErrNotFetched error = words.New("Lanternpost could not find out whether replies are waiting. Try again later.")

// ErrErasedUnfetched is for a script that has erased the conversation before its view was [View.CaughtUp].
var ErrErasedUnfetched error = words.New("The conversation was erased before Lanternpost had found out whether replies are waiting.")

// Fetched reports whether a [Client.View] that is taken afterwards has the replies that were waiting when the conversation was opened or reconnected.
func (c *Client) Fetched() bool {
	o := c.unlocked()
	if o == nil {
		return false
	}
	status := o.conversation.Status(context.Background())
	return status.CaughtUp || status.Unknown != nil
}

// Fetch asks the newsroom for the replies that it has now. The channel is closed once a [Client.View] would have them all, or the newsroom
// has said that there is no such conversation. It stays open if ctx or the session ends first.
func (c *Client) Fetch(ctx context.Context) <-chan struct{} {
	fetched := make(chan struct{})
	o := c.unlocked()
	if o == nil {
		return fetched
	}
	go func() {
		if err := o.conversation.Fetch(ctx); err == nil || errors.Is(err, lanternpost.ErrUnknown) {
			close(fetched)
		}
	}()
	return fetched
}
