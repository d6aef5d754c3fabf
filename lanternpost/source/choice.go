package source

import (
	"context"
	"strconv"
	"strings"

	"example.org/wick/lanternpost"
)

const entryPrefix = "entry-"

// Cancel stops the document of an [Item] that is Cancellable. It may give [lanternpost.ErrTooLate].
func (c *Client) Cancel(ctx context.Context, key string) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	position, err := strconv.Atoi(strings.TrimPrefix(key, entryPrefix))
	if err != nil {
		return lanternpost.ErrTooLate
	}
	return o.conversation.Cancel(ctx, position)
}

// WithholdHistory has the codename bring back no history from now on: only replies that this source
// has not had. It waits until the newsroom has saved the choice, which cannot be undone. This
// computer's copy stays until it is erased.
func (c *Client) WithholdHistory(ctx context.Context) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	return o.conversation.WithholdHistory(ctx)
}

// Void ends the conversation for good. It waits until the newsroom has saved that the codename is
// void, and then erases the folder. After an error the codename may still work, so try again, after
// [Client.Reconnect] if the session is over.
func (c *Client) Void(ctx context.Context) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	if err := o.conversation.Void(ctx); err != nil {
		return err
	}
	return c.erase() // the newsroom has chosen this moment, so it is none to hang up at
}
