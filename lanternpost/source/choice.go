package source

import (
	"context"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
)

// Cancel stops an [Item] that is Cancellable or Dismissible, or the sending that has taken its place since.
// It may give [lanternpost.ErrTooLate].
func (c *Client) Cancel(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	return o.conversation.Cancel(context.WithoutCancel(ctx), timeline.PositionOf(key)) // a browser may not wait so long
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

// Void is [Client.VoidAfter], for a program that has shown every reply so far.
func (c *Client) Void(ctx context.Context) error {
	return c.void(ctx, (*lanternpost.Conversation).Void)
}

// VoidAfter ends the conversation for good. shown is the [View.LastReply] that the source has seen, and editors are told
// that later replies were not. It waits until the newsroom has saved that the codename is void, and then erases the folder.
// After an error the codename may still work. The voiding then goes on by itself, in the next session if this one is
// over, and erases the folder when it is confirmed: see [Client.Voided].
func (c *Client) VoidAfter(ctx context.Context, shown lanternpost.EntryID) error {
	return c.void(ctx, func(conversation *lanternpost.Conversation, ctx context.Context) error {
		return conversation.VoidAfter(ctx, shown)
	})
}

func (c *Client) void(ctx context.Context, void func(*lanternpost.Conversation, context.Context) error) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	err := void(o.conversation, ctx)
	switch {
	case err == nil:
		return c.eraseVoided(o)
	case c.Voided(): // an earlier voiding has just been confirmed
		return nil
	}
	c.finishVoiding(o)
	return err
}

// finishVoiding waits, in the background, for the end of a voiding that nobody else is waiting for.
func (c *Client) finishVoiding(o *opened) {
	ctx := context.Background() // closing the conversation ends the wait
	if !o.conversation.Status(ctx).Voiding {
		return
	}
	go func() {
		if o.conversation.WaitVoid(ctx) == nil {
			c.eraseVoided(o) // if that fails, the folder stays locked, and can be erased
		}
	}()
}

// eraseVoided does not hang up, since the newsroom has chosen this moment.
func (c *Client) eraseVoided(o *opened) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.current() != o && !c.Voided() {
		return ErrLocked // the next unlocking finishes it
	}
	c.mu.Lock()
	c.voided = true
	c.mu.Unlock()
	return c.eraseInTurn()
}

// Voided reports that the last conversation was closed, and is erased or about to be, because its codename is now void.
func (c *Client) Voided() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.voided
}
