package editor

// A program shares whatever one of a conversation's readers was meant to have, and cannot yet open. The key list says which key is an
// account's, and a thief of the enrolment key could say anything. So a key that no audience has named gets the past only once
// this program's editor has typed its code.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
)

var errCatchingUp = unavailable("This program has yet to catch up with the desks, and could miss some conversations. Try again once the inbox is complete.")

// Share gives an enrolled editor the earlier keys of the teams that both are in, and of the conversations that both have.
func (p *Program) Share(ctx context.Context, name, code string) error {
	if _, err := p.exchangeKeys(ctx); err != nil {
		return err
	}
	k, err := p.reader(ctx)
	if err != nil {
		return err
	}
	editor, err := p.vouchedFor(name, code, present(k.List, k.Personnel))
	if err != nil {
		return err
	}
	wraps, err := p.earlierWraps(editor, k.List)
	if err == nil {
		err = p.storeWraps(ctx, wraps)
	}
	if err != nil {
		return err
	}
	return p.shareConversations(ctx, editor)
}

// earlierWraps wraps to an editor the seeds that this program has of their teams.
func (p *Program) earlierWraps(editor sealing.Person, list *sealing.List) (wraps []filing.Wrap, err error) {
	for _, t := range p.folder.secrets().Teams {
		if list.Member(editor.Identity.Fingerprint(), teamOf(t.Seed)) {
			w, err := wrapTo(p.cfg.Address, t.Seed, editor.Identity)
			if err != nil {
				return nil, err
			}
			wraps = append(wraps, w)
		}
	}
	return wraps, nil
}

// shareConversations notes that an editor's code has been typed, and returns once they have what that lets this program give.
func (p *Program) shareConversations(ctx context.Context, editor sealing.Person) error {
	err := p.folder.update(func(s *secrets) {
		if key := editor.Identity.Fingerprint(); !slices.Contains(s.Vouched, key) {
			s.Vouched = append(slices.Clip(s.Vouched), key)
		}
	})
	if err != nil {
		return local(err)
	}
	if !p.awaitCurrent(ctx) {
		return errCatchingUp
	}
	failed := 0
	var doubted []string
	for row := range p.allRows() {
		if !mayOwe(row.Summary) || !row.Admits(editor.Account) {
			continue
		}
		closed := false
		err := p.payDebts(ctx, row.ID)
		if err == nil {
			err = p.with(row.ID, func(c *conversation) error {
				closed = p.recallClaim(c) || c.closedTo(p.keyring.Load(), editor)
				return nil
			})
		}
		switch {
		case err != nil && err != screens.ErrNoPage:
			failed++
		case closed:
			doubted = append(doubted, fmt.Sprintf("%s (%s)", search.Nickname(row.Named()), row.ID))
		}
	}
	switch err := p.save(); {
	case err != nil:
		return local(err)
	case failed > 0:
		return unavailable(fmt.Sprintf("%s has the teams' keys, but not yet those of %d restricted conversations. This program goes on trying.", editor.Name, failed))
	case len(doubted) > 0:
		const named = 20
		return screens.Refusal(http.StatusAccepted, fmt.Sprintf("%s is enrolled and has the past, but for %s where sharing could add a reader. Check who may read each, and set that again: %s.",
			editor.Name, screens.Count(len(doubted), "conversation"), strings.Join(doubted[:min(len(doubted), named)], ", ")))
	}
	return nil
}

func (p *Program) awaitCurrent(ctx context.Context) bool {
	return eventually(ctx, screens.Patience, func() bool {
		current, _ := p.backlog.standing()
		return current
	})
}

// mayOwe is false for a conversation whose every entry is under a team's key.
func mayOwe(s filing.Summary) bool { return s.Unshown > 0 || s.Restricted() }

// unchecked are the conversations that have changed since the program last looked what it owes there.
type unchecked struct {
	mu  sync.Mutex
	ids map[lanternpost.ID]bool
}

func (u *unchecked) add(id lanternpost.ID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ids = with(u.ids, id, true)
}

func (u *unchecked) take() []lanternpost.ID {
	u.mu.Lock()
	defer u.mu.Unlock()
	ids := slices.Collect(maps.Keys(u.ids))
	u.ids = nil
	return ids
}

// keepSharing looks at every conversation after a start or a change of keys, and at each that changes.
func (p *Program) keepSharing(ctx context.Context) error {
	var stamp uint64
	for ; ctx.Err() == nil; when.Sleep(ctx, retryAfter) {
		k := p.keyring.Load()
		if p.checkReady(k) != nil {
			continue
		}
		if k.stamp != stamp {
			stamp = k.stamp
			for row := range p.allRows() {
				if mayOwe(row.Summary) {
					p.unchecked.add(row.ID)
				}
			}
		}
		for _, id := range p.unchecked.take() {
			p.asEditor(ctx, func(ctx context.Context) error { return p.payDebts(ctx, id) }) // which tries again if that is worth it
		}
	}
	return nil
}

// payDebts files the shares that this program owes in a conversation, for one reader at a time.
func (p *Program) payDebts(ctx context.Context, id lanternpost.ID) (err error) {
	unrecovered := cmp.Or(p.recoverSerials(ctx, id), p.repeatMissedAudience(ctx, id)) // the rest is owed all the same
	for range 1 + sealing.MaxNamed {
		var owed batch
		draft := func(k *keyring, c *conversation) (batch, error) {
			owed = p.draftShare(k, c)
			return owed, nil
		}
		err = p.with(id, func(c *conversation) error {
			_, err := draft(p.keyring.Load(), c)
			return err
		})
		if err == nil && len(owed.Messages) > 0 {
			_, err = p.write(ctx, screens.Target{ID: id}, false, draft)
		}
		if err == nil && len(owed.Messages) > 0 {
			err = p.catchUp(ctx, id)
		}
		if err != nil || len(owed.Messages) == 0 {
			break
		}
	}
	err = cmp.Or(err, unrecovered)
	if problem, worded := errors.AsType[screens.Problem](err); err != nil && (!worded || passing(problem)) {
		p.unchecked.add(id)
	}
	return err
}

// draftShare returns the keys that the first of the readers lacks, or nothing. It gives none while the readers are in doubt.
func (p *Program) draftShare(k *keyring, c *conversation) (b batch) {
	if !c.listed || !k.current || p.checkReaders(k, c) != nil {
		return b
	}
	b.Target = screens.Target{ID: c.row.ID}
	l := c.ledger(k)
	if !c.thread.Restricted() && !c.row.Restricted() {
		b.Messages = shareMessages(c.keysOf(func(it *item) bool {
			if l.teamHas(it, c.thread.Team) {
				return false
			}
			_, meant := l.grantOf(it).teams[c.thread.Audience.Digest()]
			return meant
		}))
		return b
	}
	listed := p.firstListed(c)
	for _, reader := range c.colleagues(k) {
		vouched := slices.Contains(p.folder.secrets().Vouched, reader.Identity.Fingerprint())
		wasListed := slices.Contains(listed, reader.Account)
		b.only = []sealing.Identity{p.me.Identity(), reader.Identity}
		b.Messages = shareMessages(c.keysOf(func(it *item) bool {
			if l.has(it, reader.Identity) {
				return false
			}
			g := l.grantOf(it)
			return g.keys[reader.Identity.Key().ID()] || vouched && (g.accounts[reader.Account] || wasListed && it.Kind != lanternpost.Share)
		}))
		if len(b.Messages) > 0 {
			break
		}
	}
	return b
}

// ledger has the standing audience too, since a restore may have taken its entry.
func (c *conversation) ledger(k *keyring) *ledger {
	l := newLedger(&k.Trust, c.items)
	l.add(c.thread.Audience, sealing.Person{})
	return l
}

// colleagues returns the other editors whom both the audience and the desk admit.
func (c *conversation) colleagues(k *keyring) []sealing.Person {
	return slices.DeleteFunc(present(k.List, k.Personnel), func(e sealing.Person) bool {
		return e.Account == c.account || !c.hasReader(k, e)
	})
}

func (c *conversation) hasReader(k *keyring, e sealing.Person) bool {
	return c.row.Admits(e.Account) && c.thread.Admits(&k.Trust, e.Identity)
}

// keysOf returns the keys of some of the signed entries, but for audiences, which the whole team has. A desk can move an entry that it has sealed itself
// to another conversation, so only a person shares those.
func (c *conversation) keysOf(wanted func(*item) bool) (keys []sealing.Shared) {
	for i := range c.items {
		if it := &c.items[i]; it.signed() && it.Kind != lanternpost.Audience && wanted(it) {
			keys = append(keys, it.Shared)
		}
	}
	return keys
}

// closedTo reports that this editor can open an entry which one of some colleagues cannot, though they have the conversation.
func (c *conversation) closedTo(k *keyring, editors ...sealing.Person) bool {
	editors = slices.DeleteFunc(c.colleagues(k), func(e sealing.Person) bool { return !slices.Contains(editors, e) })
	if !mayOwe(c.row.Summary) || len(editors) == 0 {
		return false
	}
	l := c.ledger(k)
	return len(c.keysOf(func(it *item) bool {
		lacks := func(e sealing.Person) bool { return !l.has(it, e.Identity) }
		return it.Kind != lanternpost.Share && !l.teamHas(it, c.thread.Team) && slices.ContainsFunc(editors, lacks)
	})) > 0
}
