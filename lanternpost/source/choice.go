package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"example.org/wick/lanternpost"
)

const entryPrefix = "entry-"

// entryKey returns the Key of an entry's [Item]. A reconnection moves documents, and may seal them,
// so theirs ends in a mark which stays the same.
func entryKey(e lanternpost.Entry) string {
	key := fmt.Sprint(entryPrefix, e.Position)
	if e.Document != nil {
		key += "-" + markOf(e.Document)
	}
	return key
}

func markOf(d *lanternpost.Document) string {
	content := cmp.Or(d.Original, d.Hash)
	sum := sha256.Sum256(append(content[:], d.Name...))
	return hex.EncodeToString(sum[:8])
}

// Cancel stops the document of an [Item] that is Cancellable, or the copy that a reconnection has made of it since.
// It waits while one is copying. It may give [lanternpost.ErrTooLate].
func (c *Client) Cancel(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // a browser may not wait so long
	c.handing.Lock()
	defer c.handing.Unlock()
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	history, err := o.conversation.History(ctx)
	if err != nil {
		return err
	}
	sendings := slices.DeleteFunc(history, func(e lanternpost.Entry) bool {
		return e.Document == nil || !strings.HasSuffix(key, "-"+markOf(e.Document))
	})
	for _, meant := range []func(lanternpost.Entry) bool{
		// Where it was, a return may have put the remains of its earlier sending.
		func(e lanternpost.Entry) bool { return entryKey(e) == key && e.Document.Verdict != lanternpost.Damaged },
		unfinished,
		func(e lanternpost.Entry) bool { return e.Document.Cancelled },
	} {
		if i := slices.IndexFunc(sendings, meant); i >= 0 {
			return o.conversation.Cancel(ctx, sendings[i].Position)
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
