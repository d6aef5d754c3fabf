package source

import (
	"context"
	"strconv"
	"strings"

	"example.org/wick/lanternpost"
)

const entryPrefix = "entry-"

// Cancel stops the document of an [Item] that is Cancellable. It may give [lanternpost.ErrTooLate].
// While a reconnection copies the documents it waits, and then stops the copy.
func (c *Client) Cancel(ctx context.Context, key string) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	position, err := strconv.Atoi(strings.TrimPrefix(key, entryPrefix))
	if err != nil {
		return lanternpost.ErrTooLate
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // a browser may not wait so long
	c.handing.Lock()
	defer c.handing.Unlock()
	next := c.unlocked()
	switch {
	case next == nil:
		return ErrLocked
	case next.settings.Folder == o.settings.Folder:
		return next.conversation.Cancel(ctx, position)
	case position < 0 || position >= len(next.handed) || next.handed[position] == nil:
		return lanternpost.ErrTooLate
	}
	return next.cancelCopy(ctx, next.handed[position])
}

// cancelCopy stops a document that an earlier session has handed over, which may have had it sealed.
func (o *opened) cancelCopy(ctx context.Context, was *lanternpost.Document) error {
	history, err := o.conversation.History(ctx)
	if err != nil {
		return err
	}
	for _, e := range history {
		if unfinished(e) && e.Document.Name == was.Name && (e.Document.Hash == was.Hash || e.Document.Original == was.Hash) {
			return o.conversation.Cancel(ctx, e.Position)
		}
	}
	return lanternpost.ErrTooLate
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
