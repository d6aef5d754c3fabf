package editor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
)

var errCatchingUp = unavailable("This program has yet to catch up with the desks, and could miss some conversations. Try again once the inbox is complete.")

// Share gives an enrolled editor the earlier keys of the teams that both are in, and of the conversations that both have.
// Where those name a key that theirs has replaced, it names the new one. The code keeps a stolen enrolment key from opening the past.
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

// shareConversations goes through those that have had a restriction.
func (p *Program) shareConversations(ctx context.Context, editor sealing.Person) error {
	if !p.awaitCurrent(ctx) {
		return errCatchingUp
	}
	desk, err := p.desks.List(ctx, screens.ListRequest{})
	if err != nil {
		return err
	}
	failed := 0
	var doubted []string
	var untold error
	for row := range p.allRows() {
		if row.Unshown == 0 || !row.Admits(editor.Account) {
			continue
		}
		_, err := p.write(ctx, screens.Target{ID: row.ID}, false, func(k *keyring, c *conversation) (batch, error) { return p.draftShare(k, c, editor, desk.Roster) })
		if screens.Untold(err) {
			untold = err
		}
		switch err {
		case nil, screens.ErrNoPage, untold:
		case errCopy, errNewReader:
			doubted = append(doubted, fmt.Sprintf("%s (%s)", search.Nickname(row.Named()), row.ID))
		default:
			failed++
		}
	}
	switch err := p.save(); {
	case err != nil:
		return local(err)
	case failed > 0:
		return unavailable(fmt.Sprintf("%s has the teams' keys, but %d of the restricted conversations could not be changed. Share with them again.", editor.Name, failed))
	case len(doubted) > 0:
		const named = 20
		return screens.Refusal(http.StatusAccepted, fmt.Sprintf("%s is enrolled and has the past, but for %s where sharing could add a reader. Check who may read each, and set that again: %s.",
			editor.Name, screens.Count(len(doubted), "conversation"), strings.Join(doubted[:min(len(doubted), named)], ", ")))
	}
	return untold
}

var errNewReader = errors.New("a share would give an entry to an account that has never had it")

// draftShare gives an editor's new key the place of the old one, and what that could open. It may be empty.
// No person has looked at this audience, and a desk may have chosen it. So the share goes only to accounts that have had all that is in it.
func (p *Program) draftShare(k *keyring, c *conversation, editor sealing.Person, roster screens.Roster) (b batch, err error) {
	b.Target = screens.Target{ID: c.row.ID, Seen: c.row.AllSeen()}
	named, replaced := renamed(&k.Trust, &c.thread.State, editor, c.removed(k, roster))
	closed := c.closedTo(k, &editor.Identity)
	if !replaced && (len(closed) == 0 || !c.thread.Admits(&k.Trust, editor.Identity)) {
		return b, nil
	}
	err = p.checkWriter(k, c)
	if err == errCopy {
		return b, err
	}
	if err != nil { // its own page says why this editor cannot write there
		return b, nil
	}
	readers := slices.DeleteFunc(present(k.List, k.Personnel), func(e sealing.Person) bool { return !c.thread.Admits(&k.Trust, e.Identity) })
	had := c.hadBy(k, append(readers, editor))
	novel := func(key sealing.Shared) bool { return !had[key] }
	switch {
	case !c.thread.Restricted() || slices.ContainsFunc(closed, novel):
		return b, errNewReader
	case replaced:
		b.Messages = append([]filing.Message{audienceMessage(named)}, shareMessages(slices.DeleteFunc(c.keys(false), novel))...)
	default:
		b.Messages = shareMessages(closed)
	}
	return b, nil
}

// hadBy returns the keys of the entries that have been sealed or shared to some key of each of some editors' accounts. A team's key does not count.
func (c *conversation) hadBy(k *keyring, editors []sealing.Person) map[sealing.Shared]bool {
	accounts := map[sealing.KeyID]string{}
	for _, person := range k.Personnel.Editors {
		accounts[person.Identity.Key().ID()] = person.Account
	}
	recipients := map[sealing.Shared][]sealing.KeyID{}
	for _, it := range c.items {
		keys := []sealing.Shared{it.Shared}
		if it.Kind == lanternpost.Share {
			keys = sealing.ParseShare(it.Text)
		}
		for _, key := range keys {
			recipients[key] = append(recipients[key], it.Recipients...)
		}
	}
	had := map[sealing.Shared]bool{}
	for key, ids := range recipients {
		had[key] = !slices.ContainsFunc(editors, func(e sealing.Person) bool {
			return !slices.ContainsFunc(ids, func(id sealing.KeyID) bool { return accounts[id] == e.Account })
		})
	}
	had[c.Introduction] = true // it has no text
	return had
}

// renamed returns an audience with an editor's key in the place of an earlier key of their account, and whether it named only that.
// A colleague keeps their place under the key that is named, even a lost one, unless they have left the team or are among the removed.
func renamed(t *sealing.Trust, s *sealing.State, editor sealing.Person, removed []string) (named []sealing.Person, replaced bool) {
	named = []sealing.Person{editor}
	for _, identity := range s.Audience.Named {
		person, known := t.Personnel.Person(identity.Fingerprint())
		switch {
		case identity == editor.Identity || !s.Restricted():
			return nil, false
		case person.Account == editor.Account:
			replaced = true
		case known && inTeam(t, person.Account, s.Team) && !slices.Contains(removed, person.Account):
			named = append(named, person)
		}
	}
	return named, replaced && t.List.Member(editor.Identity.Fingerprint(), s.Team)
}

func (p *Program) awaitCurrent(ctx context.Context) bool {
	return eventually(ctx, screens.Patience, func() bool {
		current, _ := p.backlog.standing()
		return current
	})
}
