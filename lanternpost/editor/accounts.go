package editor

// Accounts are the desks' affair. The program only keeps its folder to one of them, and borrows that one's latest
// sign-in for its work in the background. No token reaches the disk.

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
)

// whoLasts is how long the program goes by a desk's word on whose a token is. A desk checks it again in every other call.
const whoLasts = time.Second

type logins struct {
	// latest is the last token that a desk has vouched for.
	latest atomic.Pointer[login]
	// vouched has each sign-in of the folder's editor until a desk says that it has ended. Such a token opens nothing: see [Program.Stopper].
	vouched sync.Map
	// displaced is set once this run has left its identity at the desks. It is the time of the request that it found there, or zero.
	displaced atomic.Pointer[time.Time]
}

type login struct {
	token   string
	editor  screens.Person
	checked time.Time
}

// adopt takes a sign-in, unless it is not the folder's editor's.
func (p *Program) adopt(token string, editor screens.Person) error {
	if p.folder.secrets().Account == "" {
		if err := p.folder.update(func(s *secrets) { s.Account = cmp.Or(s.Account, editor.ID) }); err != nil {
			return local(err)
		}
	}
	if err := p.checkOwner(editor.ID); err != nil {
		return err
	}
	p.logins.vouched.Store(token, true)
	earlier := p.logins.latest.Swap(&login{token, editor, time.Now()})
	if earlier == nil {
		p.keysDue.raise()
	}
	return nil
}

func (p *Program) checkOwner(account string) error {
	switch owner := p.folder.secrets().Account; {
	case owner == "" || owner == account:
		return nil
	case screens.NameOf(owner) == screens.NameOf(account):
		return screens.Refusal(http.StatusForbidden, "This program has the keys of another account, an earlier "+screens.NameOf(owner)+". The new account needs a new folder.")
	default:
		return screens.Refusal(http.StatusForbidden, "This program has the keys of another account, "+screens.NameOf(owner)+". Each editor needs a folder of their own.")
	}
}

// asEditor runs fn with the latest sign-in, and forgets that if it has ended.
func (p *Program) asEditor(ctx context.Context, fn func(context.Context) error) error {
	l := p.logins.latest.Load()
	if l == nil {
		return screens.ErrSignedOut
	}
	err := fn(screens.WithCaller(ctx, screens.Caller{Token: l.token}))
	if err == screens.ErrSignedOut {
		p.logins.latest.CompareAndSwap(l, nil)
		p.logins.vouched.Delete(l.token)
	}
	return err
}

// Who implements [screens.Store].
func (p *Program) Who(ctx context.Context) (screens.Person, error) {
	token := screens.CallerOf(ctx).Token
	if token == "" {
		return screens.Person{}, screens.ErrSignedOut
	}
	if l := p.logins.latest.Load(); l != nil && l.token == token && time.Since(l.checked) < whoLasts {
		return l.editor, nil
	}
	editor, err := p.desks.Who(ctx)
	if err == nil {
		err = p.adopt(token, editor)
	}
	if err == screens.ErrSignedOut {
		p.logins.vouched.Delete(token)
	}
	if err != nil {
		return screens.Person{}, err
	}
	return editor, nil
}

func (p *Program) signedIn(l screens.Login, err error) (screens.Login, error) {
	if err != nil && !screens.Untold(err) {
		return screens.Login{}, err
	}
	if err := p.adopt(l.Token, l.Editor); err != nil {
		return screens.Login{}, err
	}
	if len(l.Device) <= longestDevice {
		p.folder.update(func(s *secrets) { s.Device = l.Device }) // if that fails, the earlier one still counts
	}
	l.Device = "" // the pages' host is new at each start, so a cookie would be of no use
	return l, err
}

// longestDevice bounds what a hostile desk can have the folder keep.
const longestDevice = 128

// SignIn implements [screens.Store].
func (p *Program) SignIn(ctx context.Context, c screens.Credentials) (screens.Login, error) {
	if p.folder.disk.HasPassphrase(c.Passphrase) {
		return screens.Login{}, errSamePassphrase
	}
	c.Device = p.folder.secrets().Device
	return p.signedIn(p.desks.SignIn(ctx, c))
}

// Join implements [screens.Store].
func (p *Program) Join(ctx context.Context, j screens.Joining) (screens.Login, error) {
	if p.folder.disk.HasPassphrase(j.Passphrase) {
		return screens.Login{}, errSamePassphrase
	}
	if p.folder.secrets().Account != "" {
		if _, err := p.Invited(ctx, j.Invitation); err != nil {
			return screens.Login{}, err
		}
	}
	return p.signedIn(p.desks.Join(ctx, j))
}

var errSamePassphrase = screens.BadInput("That is the passphrase of this computer's folder, which a desk must never see, so it was not sent. Your account needs another.")

// SignOut implements [screens.Store].
func (p *Program) SignOut(ctx context.Context) error {
	defer p.logins.latest.Store(nil)
	defer p.logins.vouched.Delete(screens.CallerOf(ctx).Token)
	return p.desks.SignOut(ctx)
}

// People adds where the accounts and the key list differ.
func (p *Program) People(ctx context.Context) (screens.People, error) {
	people, err := p.desks.People(ctx)
	people.SourceAddress = p.cfg.Address.String()
	people.Warnings = p.keyring.Load().mismatches(people.Roster)
	return people, err
}

// ChangeAccount also takes a removed editor's key off the list, if this is the program that can.
func (p *Program) ChangeAccount(ctx context.Context, c screens.AccountChange) error {
	err := p.desks.ChangeAccount(ctx, c)
	k := p.keyring.Load()
	_, enrolled := called(c.Of, present(k.List, k.Personnel))
	if c.Do == "remove" && enrolled && p.folder.secrets().enrols() && (err == nil || screens.Untold(err)) {
		return cmp.Or(p.Remove(ctx, c.Of), err)
	}
	return err
}

// Audit adds what sources' nicknames come from.
func (p *Program) Audit(ctx context.Context, q screens.AuditQuery) (screens.AuditPage, error) {
	page, err := p.desks.Audit(ctx, q)
	page.Fingerprints = map[lanternpost.ID]lanternpost.ID{}
	for _, event := range page.Events {
		for _, id := range event.Conversations {
			if row := p.index.Row(id); row != nil {
				page.Fingerprints[id] = row.Anchor
			}
		}
	}
	return page, err
}

// Invited refuses an invitation whose account this folder could not serve.
func (p *Program) Invited(ctx context.Context, invitation string) (screens.Person, error) {
	invitee, err := p.desks.Invited(ctx, invitation)
	if err != nil {
		return invitee, err
	}
	return invitee, p.checkOwner(cmp.Or(invitee.ID, invitee.Name))
}

// Invite implements [screens.Store].
func (p *Program) Invite(ctx context.Context, i screens.Invitation) (string, error) {
	return p.desks.Invite(ctx, i)
}

// HandOver gives no keys. Those must come from the safe.
func (p *Program) HandOver(ctx context.Context, h screens.HandOver) (screens.Tally, error) {
	return p.desks.HandOver(ctx, h)
}

// Survey implements [screens.Store].
func (p *Program) Survey(ctx context.Context, w screens.Window) ([]screens.Leavings, error) {
	return p.desks.Survey(ctx, w)
}

// Purge implements [screens.Store].
func (p *Program) Purge(ctx context.Context, purge screens.Purge) (screens.Purged, error) {
	return p.desks.Purge(ctx, purge)
}
