package editor

// What the one program with the enrolment key can do. Each change is a new key list, which is saved before it is sent,
// and is done only once the network's view has it. So a desk that holds one back is found out within a minute.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
)

const (
	// publishWait is how long a list has to reach the view.
	publishWait = time.Minute
	renewEvery  = 24 * time.Hour
)

var (
	errNotEnroller = screens.Refusal(http.StatusForbidden, "This is for the administrator whose program has the enrolment key that the root names.")
	errUnpublished = unavailable("The desks have not published the new key list, so the change is not in force yet. This program goes on trying. " +
		"If it cannot wait, download the list under Keys, and have an authority's operator publish it. Until the desks take it too, only the safe opens new tips.")
	errListUnconfirmed = screens.Refusal(screens.StatusUntold, "The new key list is in force, but the desks have not confirmed that their archives have it, so a restore could undo it. "+
		"It is safe to repeat this. If it goes on, tell your operator.")
	errUsurped      = conflict("The published key list was not made by this folder. Unless this folder is an old copy, its enrolment key has been stolen, and must be replaced.")
	errNeedsRestart = conflict("The newsroom had editors under an earlier enrolment key. Begin this key's list under Keys, with each editor's code.")
)

// codeOf returns what an editor's own screen shows, in groups of four digits.
func codeOf(address [32]byte, identity sealing.Identity, account string) string {
	code := sealing.EnrolmentCode(address, identity, account)
	return string(bytes.Join(slices.Collect(slices.Chunk(hex.AppendEncode(nil, code[:]), 4)), []byte("-")))
}

// sameCode reports whether a code was typed, whatever its case and punctuation.
func sameCode(typed, code string) bool {
	digits := func(text string) string {
		return strings.Map(func(r rune) rune {
			if unicode.IsDigit(r) {
				return search.PlainDigit(r)
			}
			if unicode.IsLetter(r) {
				return unicode.ToLower(r)
			}
			return -1
		}, norm.NFKC.String(text))
	}
	return digits(typed) == digits(code)
}

// vouchedFor returns the one among some editors who has a name, and whose own screen shows a code.
func (p *Program) vouchedFor(name, code string, candidates []sealing.Person) (sealing.Person, error) {
	name = screens.PlainName(name)
	err := screens.BadInput(fmt.Sprintf("No key of %q is known. That editor must first sign in through their own program, and be enrolled.", name))
	for _, editor := range candidates {
		if screens.NameOf(editor.Account) != name {
			continue
		}
		if sameCode(code, codeOf(p.cfg.Address, editor.Identity, editor.Account)) {
			editor.Name = name
			return editor, worded(http.StatusBadRequest, editor.Identity.Check())
		}
		err = screens.BadInput("That is not the code of the key that is known for " + name + ". Read it again from their own screen. If it still differs, stop: a desk may have swapped the key.")
	}
	return sealing.Person{}, err
}

func applicants(store filing.KeyStore) (editors []sealing.Person) {
	for _, a := range store.Applicants {
		editors = append(editors, sealing.Person{Account: a.Account, Name: screens.NameOf(a.Account), Identity: a.Identity})
	}
	return editors
}

// Enrol adds the key that an editor's program has left at the desks. If the account had another, that becomes
// former, and the new one takes its teams. With earlier, it also does what [Program.Share] does.
func (p *Program) Enrol(ctx context.Context, name, code string, earlier bool) error {
	var editor sealing.Person
	var past []filing.Wrap
	err := p.revise(ctx, p.latest, func(r *revision, store filing.KeyStore) (err error) {
		editor, err = p.vouchedFor(name, code, append(r.present(), applicants(store)...))
		if err != nil {
			return err
		}
		old, replaces := called(editor.Name, r.present())
		_, known := r.personnel.Person(editor.Identity.Fingerprint())
		switch {
		case old == editor: // an earlier try has listed it
		case known:
			return conflict("That key was removed, and cannot come back. " + editor.Name + " must make a new folder.")
		case replaces && old.Account != editor.Account:
			return conflict("An earlier editor of that name is still on the key list. Remove that one first.")
		case old.Identity == p.me.Identity():
			return conflict("That would remove this folder's own key, since an editor has only one. To change computers, stop this program and move its folder there.")
		case replaces:
			r.add(editor, r.teamsOf(old.Identity))
			r.setTeams(old.Identity, nil)
		default:
			r.add(editor, []uint16{0})
		}
		if earlier {
			past, err = p.earlierWraps(editor, r.list)
			r.wraps = slices.Clip(past)
		}
		return err
	})
	if err != nil && err != errListUnconfirmed || !earlier {
		return err
	}
	if err := p.confirmWraps(ctx, past); err != nil { // a list is published even if the desks refuse these
		problem, _ := errors.AsType[screens.Problem](local(err))
		return screens.Refusal(problem.Status, editor.Name+" is enrolled, but may not have the past. A colleague can share that. "+problem.Text)
	}
	return cmp.Or(p.shareConversations(ctx, editor), err)
}

// Remove makes an editor's key former, and gives their teams new keys. Their account is the desks' affair.
func (p *Program) Remove(ctx context.Context, name string) error { return p.remove(ctx, name, nil) }

func (p *Program) remove(ctx context.Context, name string, seen *seenKey) error {
	return p.revise(ctx, p.latest, func(r *revision, _ filing.KeyStore) error {
		if err := seen.checkEditor(r, name); err != nil {
			return err
		}
		return p.strikeOff(r, name)
	})
}

// RemoveWithoutDesks is Remove for when they will not let this editor sign in. It returns the signed list, for an authority's operator to publish.
func (p *Program) RemoveWithoutDesks(ctx context.Context, name string) ([]byte, error) {
	if _, err := p.Masthead(ctx); err != nil {
		return nil, err
	}
	return p.issueExpired(ctx, func(r *revision) error { return p.strikeOff(r, name) })
}

func (p *Program) strikeOff(r *revision, name string) error {
	name = screens.PlainName(name)
	editor, listed := called(name, r.present())
	_, known := called(name, r.personnel.Editors)
	switch {
	case !known:
		return screens.BadInput(fmt.Sprintf("No editor called %q is on the key list.", name))
	case editor.Identity == p.me.Identity():
		return screens.BadInput("You cannot remove your own key. Have the root name another administrator's enrolment key first.")
	case listed:
		r.remove(editor)
	}
	return nil
}

// SetTeam makes a team that sources can choose, or sets its members. With none it ends the team.
func (p *Program) SetTeam(ctx context.Context, team string, names []string) error {
	return p.setTeam(ctx, team, names, nil)
}

func (p *Program) setTeam(ctx context.Context, team string, names []string, seen *seenKey) error {
	team = norm.NFC.String(screens.PlainLabel(team))
	if team == "" || len(team) > sealing.MaxTeamName || strings.ContainsFunc(team, unicode.IsControl) {
		return screens.BadInput(fmt.Sprintf("Give the team a name of up to %d bytes. Sources will see it.", sealing.MaxTeamName))
	}
	return p.revise(ctx, p.latest, func(r *revision, _ filing.KeyStore) error {
		var members []sealing.Person
		for _, name := range names {
			editor, found := called(screens.PlainName(name), r.present())
			if !found {
				return screens.BadInput(fmt.Sprintf("No editor called %q is enrolled.", name))
			}
			members = append(members, editor)
		}
		if err := seen.checkTeam(r, team, members); err != nil {
			return err
		}
		before := len(r.list.Teams)
		r.setTeam(team, members)
		if len(r.list.Teams) > before {
			return r.checkRoomForDormant()
		}
		return nil
	})
}

// Renew publishes the same list with a later end.
func (p *Program) Renew(ctx context.Context) error {
	return p.revise(ctx, p.latest, func(*revision, filing.KeyStore) error { return nil })
}

// Restart makes the first list of a new enrolment key. A thief of the old one may have put a key of his own under any
// name, so only this editor, and those whose codes are given by name, stay. Every team gets a new key.
// A folder that never saw the old key's list needs that public key, to check what a desk gives as the list.
func (p *Program) Restart(ctx context.Context, codes map[string]string, oldKey string) error {
	inherited := func(store filing.KeyStore) (*revision, error) { return p.inherited(store, oldKey) }
	return p.revise(ctx, inherited, func(r *revision, store filing.KeyStore) error {
		staying := []sealing.Person{p.person()}
		for _, name := range slices.Sorted(maps.Keys(codes)) {
			editor, err := p.vouchedFor(name, codes[name], append(applicants(store), r.personnel.Editors...))
			if err != nil {
				return err
			}
			staying = append(staying, editor)
		}
		teams := map[string][]uint16{}
		for _, editor := range r.present() {
			teams[editor.Account] = r.teamsOf(editor.Identity)
			if !slices.Contains(accountsOf(staying), editor.Account) {
				r.remove(editor)
			}
		}
		// The thief may also have promised teams to an account that now has no key, which no page would show.
		maps.DeleteFunc(r.personnel.Absent, func(account string, _ []uint16) bool { return !slices.Contains(accountsOf(staying), account) })
		for i := range r.list.Editors {
			r.list.Editors[i].Teams = nil
		}
		for _, editor := range staying {
			if teams[editor.Account] == nil {
				teams[editor.Account] = []uint16{0}
			}
			r.add(editor, teams[editor.Account])
		}
		return nil
	})
}

func (p *Program) person() sealing.Person {
	account := p.folder.secrets().Account
	return sealing.Person{Account: account, Name: screens.NameOf(account), Identity: p.me.Identity()}
}

// unlisted reports that the folder's enrolment key has signed no list.
func (s *secrets) unlisted() bool { return s.Own.Serial == 0 && s.Card.DelegatedSerial == 0 }

// needsRestart reports that it has signed none, and an earlier key has.
func (s *secrets) needsRestart(store filing.KeyStore) bool {
	return s.unlisted() && (s.Verified.List != nil || store.List != nil)
}

// usurped reports that the view has a list which this folder did not sign. That is a thief's, or this folder is an old copy.
func (s *secrets) usurped() bool {
	return s.Card.DelegatedSerial >= s.Own.Serial && !bytes.Equal(s.Card.Delegated, s.Own.List)
}

// latest begins a revision of the later of this folder's list and the view's. A newsroom's first has only this editor.
func (p *Program) latest(store filing.KeyStore) (*revision, error) {
	s := p.folder.secrets()
	switch {
	case s.needsRestart(store):
		return nil, errNeedsRestart
	case s.unlisted():
		r := firstRevision()
		r.add(p.person(), []uint16{0})
		return r, nil
	case !s.usurped():
		return following(s.Own)
	case !bytes.Equal(s.Verified.List, s.Card.Delegated):
		return nil, errNoPersonnel
	}
	return following(s.Verified)
}

// inherited begins a revision of an earlier enrolment key's last list.
func (p *Program) inherited(store filing.KeyStore, oldKey string) (*revision, error) {
	s := p.folder.secrets()
	if !s.unlisted() {
		return nil, conflict("This enrolment key has a list already. Enrol and remove editors one by one.")
	}
	return s.succeeding(store, oldKey)
}

// revise publishes a revision, and waits until the view and the archives have it.
func (p *Program) revise(ctx context.Context, begin func(filing.KeyStore) (*revision, error), edit func(*revision, filing.KeyStore) error) error {
	if _, err := p.Masthead(ctx); err != nil {
		return err
	}
	store, err := p.exchangeKeys(ctx)
	if err != nil && (p.folder.secrets().unlisted() || err == screens.ErrSignedOut) {
		return err // otherwise a desk could stop a removal by failing here
	}
	serial, failure := p.issue(ctx, func() (*revision, error) {
		r, failure := begin(store)
		if failure == nil {
			failure = edit(r, store)
		}
		if failure != nil && err != nil {
			return nil, err
		}
		return r, failure
	})
	if failure != nil {
		return failure
	}
	if !eventually(ctx, publishWait, func() bool { return p.keyring.Load().published >= serial }) {
		return errUnpublished
	}
	if p.folder.secrets().usurped() {
		return errUsurped
	}
	if err := p.learn(nil, func(s *secrets) { s.takePersonnel(store, p.me.Identity().Fingerprint()) }); err != nil {
		return local(err)
	}
	return p.confirmList(ctx, serial)
}

// issue signs and saves the revision that draft returns, and has keepKeys hand it to the desks until they take it.
func (p *Program) issue(ctx context.Context, draft func() (*revision, error)) (serial uint64, err error) {
	if err := p.revising.take(ctx); err != nil {
		return 0, err
	}
	defer p.revising.give()
	k := p.keyring.Load()
	s := p.folder.secrets()
	if err := k.checkSealed(); err != nil {
		return 0, err
	}
	if !s.enrols() {
		return 0, errNotEnroller
	}
	r, err := draft()
	if err != nil {
		return 0, worded(http.StatusConflict, err)
	}
	if s.Own.Serial > 0 && s.Own.Recovery != k.Recovery {
		r.setTeams(s.Own.Recovery, nil)
		r.rekey = true
	}
	next, err := r.sign(&k.Trust, s, p.me.Identity())
	if err != nil {
		return 0, worded(http.StatusBadRequest, err)
	}
	defer p.keysDue.raise()
	return next.Serial, local(p.learn(nil, func(s *secrets) {
		s.Own = next
		s.Wraps = slices.Concat(s.Wraps, r.wraps)
		s.Teams = slices.Concat(s.Teams, r.seeds)
	}))
}

// tendList makes a newsroom's first list, renews it daily, and follows a change of the recovery key.
func (p *Program) tendList(ctx context.Context, store filing.KeyStore) error {
	k := p.keyring.Load()
	s := p.folder.secrets()
	if k.checkSealed() != nil || !s.enrols() || s.usurped() {
		return nil
	}
	own, err := sealing.ParseList(s.Own.List)
	var text []byte
	if err == nil {
		text, err = own.Marshal() // which differs from a list of an earlier version
	}
	if err == nil && bytes.Equal(text, s.Own.List) && own.Expires.Sub(k.Began) > sealing.ListLife-renewEvery && s.Own.Recovery == k.Recovery {
		return nil
	}
	_, err = p.issue(ctx, func() (*revision, error) {
		if p.folder.secrets().Own.Serial != s.Own.Serial {
			return nil, errBusy // a person has just made one, so look again
		}
		return p.latest(store)
	})
	if err == errNeedsRestart {
		return nil
	}
	return err
}
