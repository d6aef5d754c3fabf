package editor

// A colleague may write under a new key list before this program has that list, or its key. Such an entry is not closed, only early.

import (
	"context"
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

// awaitKeys fetches the keys of a stretch that may be on their way, and reports whether the keyring is now other than it was.
func (p *Program) awaitKeys(ctx context.Context, was *keyring, shown *screens.Conversation) bool {
	if !slices.ContainsFunc(shown.Items, func(e lanternpost.Entry) bool { return e.Seal == sealing.NoKey }) {
		return false
	}
	early := false
	p.with(shown.ID, func(c *conversation) error { // it has just been read
		early = c.noteEarly(p.keyring.Load(), p.me.Identity())
		return nil
	})
	if early {
		p.catchUpWithKeys(ctx)
	}
	return p.keyring.Load().stamp != was.stamp
}

// noteEarly reports that an entry is closed for want of what may be a team's latest key. Each entry counts once, since a source can name any key.
func (c *conversation) noteEarly(k *keyring, me sealing.Identity) bool {
	news := c.items[min(c.awaited, len(c.items)):]
	c.awaited = len(c.items)
	return k.List != nil && slices.ContainsFunc(news, func(it item) bool {
		return it.Verdict == sealing.NoKey && len(it.Recipients) == 1 && (!k.teamKeys[it.Recipients[0]] || k.lacksKey(me))
	})
}

// catchUpWithKeys waits a while for the view to have the desks' latest list, and takes that list's keys.
func (p *Program) catchUpWithKeys(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, viewWait)
	defer cancel()
	published := p.keyring.Load().published
	store, _ := p.exchangeKeys(ctx) // if this fails, the entry shows as closed until keepKeys has succeeded
	latest, err := directory.ParseCharter(store.List)
	if err != nil || latest.Address != p.folder.secrets().Card.Delegate || latest.Serial <= published {
		return
	}
	if eventually(ctx, viewWait, func() bool { return p.keyring.Load().published >= latest.Serial }) {
		p.exchangeKeys(ctx)
	}
}
