package editor

import (
	"context"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

var errNoneDeparted = conflict("Every editor on the key list has an account.")

// accountsEvery is how often the program with the enrolment key compares the desks' accounts with its list.
const accountsEvery = 15 * time.Second

func (p *Program) watchAccounts(ctx context.Context) {
	for ctx.Err() == nil {
		pause := accountsEvery
		if p.keyring.Load().checkSealed() != nil || p.asEditor(ctx, p.removeDeparted) != nil {
			pause = retryAfter
		}
		when.Sleep(ctx, pause)
	}
}

// removeDeparted takes off the list the keys of accounts that were removed at a desk, or through another program.
func (p *Program) removeDeparted(ctx context.Context) error {
	s := p.folder.secrets()
	if !s.enrols() || s.usurped() || s.unlisted() {
		return nil
	}
	desk, err := p.desks.List(ctx, screens.ListRequest{})
	if err != nil {
		return err
	}
	_, err = p.issue(ctx, func() (*revision, error) {
		r, err := p.latest(filing.KeyStore{})
		if err != nil {
			return nil, err
		}
		departed := slices.DeleteFunc(r.present(), func(e sealing.Person) bool {
			return e.Identity == p.me.Identity() || !wasRemoved(desk.Roster, e.Account)
		})
		if len(departed) == 0 {
			return nil, errNoneDeparted
		}
		for _, editor := range departed {
			r.remove(editor)
		}
		return r, nil
	})
	if err == errNoneDeparted {
		return nil
	}
	return err
}

// wasRemoved is false for an account that a desk merely lacks, as it may after a restore. Of two holders whose order
// is unknown, the key goes: its editor can enrol again, but what is sealed to it cannot be taken back.
func wasRemoved(roster screens.Roster, account string) bool {
	holder, known := roster[screens.NameOf(account)]
	if holder.ID == account {
		return holder.Removed
	}
	return known && !screens.HeldBefore(holder.ID, account)
}
