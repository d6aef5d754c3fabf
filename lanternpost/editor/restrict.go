package editor

// Who may read a conversation is what its signed audience entries say. The desk's own restriction is made in the same
// step, and only keeps the conversation out of the others' inboxes.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

var (
	errUnsigned = conflict("The desk shows a restriction that no editor has signed, so what you write would be sealed to more editors than it names. Set who may read this conversation before you write.")
	errUntold   = conflict("This source had no key when you set who may read the conversation, and so has not been told. Set that again before you write.")
	errAsAsked  = errors.New("the conversation is restricted so already")
)

// audience returns the accounts of those who are named and can still read, or nil for the whole team.
// If all who were named have gone, it returns theirs.
func (c *conversation) audience(k *keyring) []string {
	if !c.thread.Restricted() {
		return nil
	}
	admitted := slices.DeleteFunc(present(k.List, k.Personnel), func(e sealing.Person) bool { return !c.thread.Admits(&k.Trust, e.Identity) })
	if len(admitted) == 0 {
		return sorted(c.namedAccounts(k))
	}
	return accountsOf(admitted)
}

func sorted(accounts []string) []string {
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(accounts)))...)
}

// signedOf keeps a desk's list of editors to this one and those who are named, since a script may send that list back to be signed.
func (c *conversation) signedOf(k *keyring, said []string) []string {
	if !c.thread.Restricted() || len(said) == 0 {
		return said
	}
	signed := slices.DeleteFunc(slices.Clone(said), func(account string) bool {
		has := func(editor sealing.Identity) bool { return k.people[editor.Fingerprint()].Account == account }
		return account != c.account && !slices.ContainsFunc(c.thread.Audience.Named, has)
	})
	if len(signed) == 0 {
		return c.audience(k)
	}
	return signed
}

func (c *conversation) deskShowsFewer(k *keyring) bool {
	beyond := func(account string) bool { return !c.row.Admits(account) }
	return c.row.Restricted() && (!c.thread.Restricted() || slices.ContainsFunc(c.audience(k), beyond))
}

// sourceUntold reports that the source has a key now, and that the standing audience entry has no wrap for it.
func (c *conversation) sourceUntold() bool {
	return c.thread.Source != sealing.Identity{} && slices.ContainsFunc(c.Copies, func(kept copied) bool {
		return kept.Kind == lanternpost.Audience && kept.Serial == c.thread.Audience.Serial && kept.Body[0] == 0
	})
}

// checkWriter fails if this editor may not write, or what they wrote could reach more than the editors whom the desk shows.
func (p *Program) checkWriter(k *keyring, c *conversation) error {
	switch err := p.checkReaders(k, c); {
	case err != nil:
		return err
	case c.teamDropped() && !c.thread.Restricted():
		return errTeamDropped
	case c.deskShowsFewer(k):
		return errUnsigned
	case c.sourceUntold():
		return errUntold
	}
	return nil
}

// checkReaders fails unless the program knows who may read, and its editor is among them.
func (p *Program) checkReaders(k *keyring, c *conversation) error {
	disputed := p.recallClaim(c)
	unknown := c.checkReadersKnown(k)
	switch {
	case !k.InDate():
		return errExpired
	case !c.thread.Admits(&k.Trust, p.me.Identity()):
		return worded(http.StatusConflict, sealing.ErrNotAdmitted)
	case unknown != nil:
		return unknown
	case disputed:
		return errCopy
	case c.thread.AudienceMissing(), c.audienceLost():
		return worded(http.StatusConflict, sealing.ErrAudienceMissing)
	}
	return nil
}

// restrict signs a change's Editors as the audience. That, the keys to what came before, and the rest of the change are one commit.
func (p *Program) restrict(ctx context.Context, change screens.Change) error {
	if change.ShareStored {
		if err := p.with(change.ID, (*conversation).dropIfPlain); err != nil {
			return err
		}
	}
	_, err := p.write(ctx, change.Target, false, func(k *keyring, c *conversation) (batch, error) { return p.draftAudience(k, c, change) })
	if err != nil && !screens.Untold(err) {
		return err
	}
	unnoted := p.with(change.ID, func(c *conversation) error {
		p.noteClaim(c, true)
		return nil
	})
	return cmp.Or(unnoted, local(p.save()), err)
}

// draftAudience finds the editors' keys in the signed personnel, and never asks a desk.
// Keys that do not fit the commit are shared afterwards, like any that a reader lacks.
func (p *Program) draftAudience(k *keyring, c *conversation, change screens.Change) (b batch, err error) {
	p.recallClaim(c)
	unknown := c.checkReadersKnown(k)
	if unknown != nil && unknown != errTeamShutOut {
		return b, unknown
	}
	named, err := p.chosen(k, c, *change.Editors, change.Script)
	if err != nil {
		return b, err
	}
	accounts := accountsOf(named)
	if unknown != nil && !c.admitsTeam(k, accounts) {
		return b, unknown
	}
	if len(named) == 0 && c.teamDropped() {
		return b, errTeamDropped
	}
	if !change.Seen.IsZero() && change.Seen.Version != c.row.Version() {
		if slices.Equal(accounts, c.row.Editors) && slices.Equal(accounts, c.audience(k)) && p.checkWriter(k, c) == nil {
			return b, errAsAsked
		}
		return b, screens.ErrChanged
	}
	b.change = &change
	b.Target = screens.Target{ID: change.ID, Seen: cmp.Or(change.Seen, c.row.AllSeen())}
	b.Messages = append([]filing.Message{audienceMessage(named)}, shareMessages(c.keys(change.ShareStored))...)
	b.Messages = b.Messages[:min(len(b.Messages), filing.MaxBatch)]
	return b, c.checkSeen(k, change, accounts)
}

func accountsOf(editors []sealing.Person) []string {
	var accounts []string
	for _, editor := range editors {
		accounts = append(accounts, editor.Account)
	}
	return sorted(accounts)
}

// chosen returns the editors whom a request names. A page gives IDs, since a name may pass to someone else while it is open.
func (p *Program) chosen(k *keyring, c *conversation, choices []string, byName bool) (named []sealing.Person, err error) {
	if !k.current {
		return nil, errNoPersonnel
	}
	if len(choices) > sealing.MaxNamed {
		return nil, worded(http.StatusBadRequest, filing.ErrManyEditors)
	}
	for _, choice := range choices {
		editor, found := called(choice, present(k.List, k.Personnel))
		switch {
		case !found || !byName && editor.Account != choice:
			return nil, screens.BadInput(fmt.Sprintf("No editor called %q is enrolled. Choose another.", screens.NameOf(choice)))
		case !k.List.Member(editor.Identity.Fingerprint(), c.thread.Team):
			return nil, screens.BadInput(editor.Name + " is not in the team that the source chose. Choose among its members.")
		case !slices.Contains(named, editor):
			named = append(named, editor)
		}
	}
	if len(named) > 0 && !slices.ContainsFunc(named, func(e sealing.Person) bool { return e.Identity == p.me.Identity() }) {
		return nil, screens.BadInput("Name yourself too, so that a slip cannot lose the conversation. Any of the others can then take you off.")
	}
	return named, nil
}

// dropIfPlain has a history fetched again if it came plain. The desk may have sealed it since, under keys that the items lack.
func (c *conversation) dropIfPlain() error {
	if slices.ContainsFunc(c.items, func(it item) bool { return it.Format == lanternpost.Plain }) {
		c.startAgain()
	}
	return nil
}

func audienceMessage(named []sealing.Person) filing.Message {
	var identities []sealing.Identity
	for _, editor := range named {
		identities = append(identities, editor.Identity)
	}
	return filing.Message{ID: rand.Text(), Kind: lanternpost.Audience, Text: sealing.AudienceText(identities), Editors: new(accountsOf(named))}
}

func shareMessages(keys []sealing.Shared) (messages []filing.Message) {
	for some := range slices.Chunk(keys, sealing.MaxShared) {
		messages = append(messages, filing.Message{ID: rand.Text(), Kind: lanternpost.Share, Text: sealing.ShareText(some)})
	}
	return messages
}

// keys returns those of the entries that were signed for this conversation, and on request of those that a desk has sealed.
func (c *conversation) keys(stored bool) (keys []sealing.Shared) {
	if c.Introduction != (sealing.Shared{}) {
		keys = append(keys, c.Introduction)
	}
	for _, it := range c.items {
		if it.signed() && it.Kind != lanternpost.Share || stored && c.thread.Revise(it.Verdict) == sealing.Stored {
			keys = append(keys, it.Shared)
		}
	}
	return keys
}

// idOf returns the id under which an audience entry or a share is submitted. Every program that puts it back uses the same.
func idOf(entry lanternpost.EntryID) string { return fmt.Sprintf("sealed-%x", uint64(entry)) }

// lacking returns the audience entries and shares that a restore has taken.
func (c *conversation) lacking() []copied {
	if c.row.Restored.IsZero() || c.outcome() != whole {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Copies), func(kept copied) bool {
		return slices.ContainsFunc(c.items, func(it item) bool { return it.ID == kept.ID })
	})
}

// audienceLost reports that a restore has taken the standing audience entry, and that this program has no copy to put back.
// It drops those whenever the desks deny the conversation, as they may until they have the key list again.
func (c *conversation) audienceLost() bool {
	standing := func(kept copied) bool {
		return kept.Kind == lanternpost.Audience && kept.Serial == c.thread.Audience.Serial
	}
	return c.thread.Audience.Serial > 0 && !c.row.Restored.IsZero() && c.outcome() == whole && !slices.ContainsFunc(c.Copies, standing)
}

// lostInRestore returns those to put back. The audience entry that stands may narrow the desk's restriction. It never
// widens that, since this program may have been away for a later one.
func (c *conversation) lostInRestore(k *keyring) screens.Submission {
	s := screens.Submission{Target: screens.Target{ID: c.row.ID, Seen: c.row.AllSeen()}}
	for _, kept := range c.lacking() {
		m := filing.Message{ID: idOf(kept.ID), Entry: kept.ID, Kind: kept.Kind, Text: kept.Body}
		if kept.Kind == lanternpost.Audience && kept.Serial == c.thread.Audience.Serial && !c.deskShowsFewer(k) {
			if len(s.Messages) > 0 { // only a first message may restrict. The rest follows once these have been fetched.
				break
			}
			m.Editors = new(sorted(c.audience(k)))
		}
		s.Messages = append(s.Messages, m)
	}
	return s
}
