package editor

import (
	"context"
	"fmt"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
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
	failed := 0
	for row := range p.allRows() {
		if row.Unshown == 0 || !row.Admits(editor.Account) {
			continue
		}
		_, err := p.write(ctx, screens.Target{ID: row.ID}, false, func(k *keyring, c *conversation) (batch, error) { return p.draftShare(k, c, editor), nil })
		if err != nil && err != screens.ErrNoPage {
			failed++
		}
	}
	if failed > 0 {
		return unavailable(fmt.Sprintf("%s has the teams' keys, but %d of the restricted conversations could not be changed. Share with them again.", editor.Name, failed))
	}
	return local(p.save())
}

// draftShare gives an editor what they cannot open of a conversation that the signed audience gives their account. It may be empty.
func (p *Program) draftShare(k *keyring, c *conversation, editor sealing.Person) (b batch) {
	b.Target = screens.Target{ID: c.row.ID, Version: c.row.Version()}
	switch named, replaced := renamed(&k.Trust, &c.thread.State, editor); {
	case p.checkWriter(k, c) != nil:
	case replaced:
		b.Messages = append([]filing.Message{audienceMessage(named)}, shareMessages(c.keys(false))...)
	case c.thread.Admits(&k.Trust, editor.Identity):
		b.Messages = shareMessages(c.closedTo(k, &editor.Identity))
	}
	return b
}

// renamed returns who is left of an audience, with an editor. It reports whether that named only an earlier key of their account.
func renamed(t *sealing.Trust, s *sealing.State, editor sealing.Person) (named []sealing.Person, replaced bool) {
	named = []sealing.Person{editor}
	for _, identity := range s.Audience.Named {
		person, known := t.Personnel.Person(identity.Fingerprint())
		switch {
		case identity == editor.Identity || !s.Restricted():
			return nil, false
		case person.Account == editor.Account:
			replaced = true
		case known && s.Admits(t, identity):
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
