package source

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// Reconnect replaces a session that is over with a new one, and leaves alone
// one that is not. What had not been saved is remembered, and [Client.View]
// shows what of it never arrived.
func (c *Client) Reconnect(ctx context.Context) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	o := c.current()
	if o == nil {
		return ErrLocked
	}
	switch session := o.conversation.Session(); {
	case errors.Is(session.Err(), wick.ErrNotSaved):
		return c.resume(ctx, *o) // the session is sound, if the disk now is
	case !connection(session.Status(), session.Err()).Over:
		return nil // it could still accept a message, which would go with its folder
	}
	history, err := o.conversation.History(ctx)
	if err != nil {
		return err
	}
	next := *o
	next.settings.Unsent = leftBehind(o.settings.Unsent, history)
	return c.connect(ctx, next, true)
}

// leftBehind returns what a session that is over, and those before it, may have
// failed to deliver. Each gets a fresh ID, under which it can be sent again, and
// as its Seq the first that it could turn up under.
func leftBehind(unsent, history []lanternpost.Entry) []lanternpost.Entry {
	left, saved := missing(unsent, history), 0
	for _, e := range history {
		if e.Delivery != wick.DeliverySaved {
			left = append(left, e)
		} else if e.Kind == lanternpost.FromSource {
			saved++
		}
	}
	for i := range left {
		left[i].ID, left[i].Seq = rand.Text(), saved
	}
	return left
}

// missing picks those of the entries left behind that have not turned up since:
// sent again, typed again, or there all along with only their acknowledgement lost.
func missing(unsent, history []lanternpost.Entry) []lanternpost.Entry {
	unsent = slices.Clone(unsent)
	for _, e := range history {
		i := slices.IndexFunc(unsent, func(old lanternpost.Entry) bool { return old.ID == e.ID })
		if i < 0 {
			i = slices.IndexFunc(unsent, func(old lanternpost.Entry) bool { return repeats(e, old) })
		}
		if i >= 0 {
			unsent = slices.Delete(unsent, i, i+1) // only one: two may say the same
		}
	}
	return unsent
}

func repeats(e, old lanternpost.Entry) bool {
	if e.Kind != old.Kind {
		return false
	}
	if e.Kind == lanternpost.Upload {
		return e.Document.Hash == old.Document.Hash
	}
	return e.Seq >= old.Seq && bytes.Equal(e.Text, old.Text)
}

func unsentKey(e lanternpost.Entry) string { return "unsent-" + e.ID }

// Resend sends the message of an [Item] that is Unsent, once however often it is asked.
func (c *Client) Resend(ctx context.Context, key string) error {
	o := c.current()
	if o == nil {
		return ErrLocked
	}
	for _, e := range o.settings.Unsent {
		if e.Kind == lanternpost.FromSource && unsentKey(e) == key {
			_, err := o.conversation.Send(ctx, e.ID, e.Text)
			return err
		}
	}
	return nil
}
