package editor

// The desks keep the personnel, and each team's seed wrapped to each member. The program takes what the view's list
// bears out, keeps a copy of all that, and puts back what a restore has lost.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	// keysEvery is how often the key store is looked at, if nothing has said that it has changed.
	keysEvery = time.Minute
	// Only its recipient can tell a good wrap, so a few are kept for each key and recipient.
	maxRivalWraps = 4
	maxWrapSize   = 256
	wrapsPerCall  = 500
	// newsLasts is how long the inbox tells of a newcomer to a team.
	newsLasts = 7 * 24 * time.Hour
)

func (p *Program) keepKeys(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { p.watchAccounts(ctx) }) // apart, so that a slow roster holds no list back
	wg.Go(func() { p.keepRenewing(ctx) })
	for ctx.Err() == nil {
		pause := keysEvery
		if p.asEditor(ctx, p.tendKeys) != nil {
			pause = retryAfter
		}
		p.keysDue.await(ctx, pause)
	}
	return nil
}

func (p *Program) tendKeys(ctx context.Context) error {
	store, err := p.exchangeKeys(ctx)
	if err != nil {
		return err
	}
	if err := p.putBackKeys(ctx, store); err != nil {
		return err
	}
	return p.tendList(ctx, store)
}

// exchangeKeys takes what is new in the key store, and leaves this editor's identity there.
func (p *Program) exchangeKeys(ctx context.Context) (filing.KeyStore, error) {
	store, err := p.desks.KeyStore(ctx)
	if err != nil {
		return store, err
	}
	err = p.learn(nil, func(s *secrets) {
		s.takePersonnel(store, p.me.Identity().Fingerprint())
		s.takeWraps(store.Wraps, p.me, p.keyring.Load().Recovery)
	})
	if err != nil {
		return store, local(err)
	}
	return store, p.apply(ctx, store.Applicants)
}

// apply leaves the identity. It gives way to a later request, or two computers would take turns for ever.
// One that it has displaced before is back only if a restore has brought it.
func (p *Program) apply(ctx context.Context, applicants []filing.Applicant) error {
	mine := filing.Applicant{Account: p.folder.secrets().Account, Identity: p.me.Identity()}
	i := slices.IndexFunc(applicants, func(a filing.Applicant) bool { return a.Account == mine.Account })
	_, enrolled := p.keyring.Load().people[p.me.Identity().Fingerprint()]
	var present filing.Applicant
	if i >= 0 {
		present = applicants[i]
	}
	displaced := p.logins.displaced.Load()
	if enrolled || present.Identity == mine.Identity || displaced != nil && present.Time.After(*displaced) {
		return nil
	}
	err := p.desks.AddToKeyStore(ctx, filing.KeyStore{Applicants: []filing.Applicant{mine}})
	if err == nil {
		p.logins.displaced.Store(&present.Time)
	}
	return err
}

// takePersonnel keeps those that the card's list names.
func (s *secrets) takePersonnel(store filing.KeyStore, me sealing.Fingerprint) {
	list, err := sealing.ParseList(s.Card.Delegated)
	if err != nil {
		return
	}
	candidates := append([][]byte{s.Verified.Personnel, s.Own.Personnel}, store.Personnel...)
	i := slices.IndexFunc(candidates, func(b []byte) bool { return sha256.Sum256(b) == list.Personnel })
	if i < 0 {
		return
	}
	if !bytes.Equal(s.Verified.List, s.Card.Delegated) || s.Verified.Serial != s.Card.DelegatedSerial {
		s.announce(list, parsePersonnel(candidates[i]), me)
		s.Verified = edition{Serial: s.Card.DelegatedSerial, List: s.Card.Delegated, Personnel: candidates[i]}
	}
	signed, err := directory.ParseCharter(store.List)
	if err == nil && signed.Address == s.Card.Delegate && signed.Serial == s.Verified.Serial {
		s.Verified.Signed = store.List
	}
}

// announce notes who has joined one of this editor's teams, since the enrolment key can add anyone.
func (s *secrets) announce(list *sealing.List, personnel *sealing.Personnel, me sealing.Fingerprint) {
	earlier, err := sealing.ParseList(s.Verified.List)
	if err != nil {
		return
	}
	s.News = slices.DeleteFunc(slices.Clone(s.News), func(n news) bool { return time.Since(n.Day) > newsLasts })
	s.retract(earlier, list, personnel)
	known := map[sealing.Identity]bool{}
	for _, editor := range parsePersonnel(s.Verified.Personnel).Editors {
		known[editor.Identity] = true
	}
	for _, editor := range personnel.Editors {
		if !known[editor.Identity] && earlier.Member(me, 0) && !list.Member(editor.Identity.Fingerprint(), 0) {
			s.tell(fmt.Sprintf("A key of %s joined the newsroom, and has been removed since. It could read what its teams had.", editor.Name))
		}
	}
	for _, team := range list.Teams {
		for _, editor := range present(list, personnel) {
			them := editor.Identity.Fingerprint()
			if earlier.Member(me, team.Number) && list.Member(them, team.Number) && !earlier.Member(them, team.Number) {
				s.tell(joined(editor, team))
			}
		}
	}
}

func joined(editor sealing.Person, team sealing.Team) string {
	return fmt.Sprintf("A key of %s has joined %s, and can read what is sent there.", editor.Name, describeTeam(team))
}

// retract rewords the news of the keys that have left a team since an earlier list.
func (s *secrets) retract(earlier, list *sealing.List, personnel *sealing.Personnel) {
	for _, team := range earlier.Teams {
		for _, editor := range present(earlier, personnel) {
			if them := editor.Identity.Fingerprint(); !earlier.Member(them, team.Number) || list.Member(them, team.Number) {
				continue
			}
			for i := range s.News {
				if s.News[i].Text == joined(editor, team) {
					s.News[i].Text = fmt.Sprintf("A key of %s joined %s, and has left since. It could read what was sent there.", editor.Name, describeTeam(team))
				}
			}
		}
	}
}

func (s *secrets) tell(text string) {
	s.News = append(s.News, news{Day: time.Now().UTC().Truncate(24 * time.Hour), Text: text})
}

func describeTeam(team sealing.Team) string {
	if team.Number == 0 {
		return "the newsroom"
	}
	return "the team “" + team.Name + "”"
}

// A wrapSet has the wraps of each key and recipient.
type wrapSet map[wrapName][][]byte

type wrapName struct {
	key sealing.KeyID
	to  sealing.Fingerprint
}

func setOf(wraps []filing.Wrap) wrapSet {
	set := wrapSet{}
	for _, w := range wraps {
		set.add(w)
	}
	return set
}

// add reports whether the wrap is new, and there was room for it.
func (set wrapSet) add(w filing.Wrap) bool {
	name := wrapName{w.Key, w.To}
	if len(set[name]) >= maxRivalWraps || slices.ContainsFunc(set[name], func(had []byte) bool { return bytes.Equal(had, w.Sealed) }) {
		return false
	}
	set[name] = append(set[name], w.Sealed)
	return true
}

// takeWraps opens this editor's, and keeps those that could be a colleague's or the safe's.
func (s *secrets) takeWraps(wraps []filing.Wrap, me *sealing.Keys, recovery sealing.Identity) {
	personnel := parsePersonnel(s.Verified.Personnel)
	keys := map[sealing.KeyID]sealing.TeamKey{}
	for _, key := range personnel.Keys {
		keys[key.Key.ID()] = key
	}
	recipients := map[sealing.Fingerprint]bool{recovery.Fingerprint(): true}
	for _, editor := range personnel.Editors {
		recipients[editor.Identity.Fingerprint()] = true
	}
	kept := setOf(s.Wraps)
	s.Wraps = slices.Clip(s.Wraps)
	mine := me.Identity().Fingerprint()
	for _, w := range wraps {
		key, known := keys[w.Key]
		if !known || !recipients[w.To] || len(w.Sealed) > maxWrapSize {
			continue
		}
		added := kept.add(w)
		if added {
			s.Wraps = append(s.Wraps, w)
		}
		if w.To != mine || slices.ContainsFunc(s.Teams, func(t teamSeed) bool { return t.Key == w.Key }) {
			continue
		}
		if seed, err := me.UnwrapTeam(s.Address, key.Key, w.Sealed); err == nil {
			s.Teams = append(slices.Clip(s.Teams), teamSeed{w.Key, seed})
		}
	}
}

// putBackKeys gives the desks the wraps, and then the list, that they lack.
func (p *Program) putBackKeys(ctx context.Context, store filing.KeyStore) error {
	s := p.folder.secrets()
	lacking := lackedBy(store, s.Wraps)
	latest := s.Verified
	if s.enrols() && !s.usurped() {
		latest = s.Own
	}
	err := p.storeWraps(ctx, lacking)
	if err == nil {
		return p.putBackList(ctx, store, latest)
	}
	list, unsound := sealing.ParseList(latest.List)
	if refusal, _ := errors.AsType[screens.Problem](err); refusal.Status != http.StatusBadRequest || unsound != nil {
		return err
	}
	// This account has stored all that it may. The desks still take the wraps of the latest list's keys, if they are shown that list.
	needed := slices.DeleteFunc(lacking, func(w filing.Wrap) bool { return !list.HasKey(w.Key) })
	if err := p.storeWrapsOf(ctx, latest.Signed, needed); err != nil {
		return err
	}
	return p.putBackList(ctx, store, latest)
}

func lackedBy(store filing.KeyStore, wraps []filing.Wrap) []filing.Wrap {
	theirs := setOf(store.Wraps)
	return slices.DeleteFunc(slices.Clone(wraps), func(w filing.Wrap) bool { return !theirs.add(w) })
}

// confirmWraps fails unless the desks have some wraps, or take them now.
func (p *Program) confirmWraps(ctx context.Context, wraps []filing.Wrap) error {
	store, err := p.desks.KeyStore(ctx)
	if err != nil {
		return err
	}
	return p.storeWraps(ctx, lackedBy(store, wraps))
}

func (p *Program) putBackList(ctx context.Context, store filing.KeyStore, latest edition) error {
	ours, err := directory.ParseCharter(latest.Signed)
	if err != nil || ours.Address != p.folder.secrets().Card.Delegate {
		return nil
	}
	if hasList(store, ours.Address, ours.Serial) {
		return nil
	}
	return p.desks.PublishList(ctx, latest.Signed, latest.Personnel)
}

// hasList reports that the desks have an enrolment key's list of that serial, or a later one.
func hasList(store filing.KeyStore, enrolment [32]byte, serial uint64) bool {
	had, err := directory.ParseCharter(store.List)
	return err == nil && had.Address == enrolment && had.Serial >= serial
}

// confirmList follows a list that is in force, and returns nil only if no restore could undo it.
// It hands the desks their own list again, which they answer once the archives have it.
func (p *Program) confirmList(ctx context.Context, serial uint64) error {
	store, err := p.desks.KeyStore(ctx)
	if err != nil || len(store.Personnel) == 0 || !hasList(store, p.folder.secrets().Card.Delegate, serial) {
		return errListUnconfirmed
	}
	if p.desks.PublishList(ctx, store.List, store.Personnel[0]) != nil {
		return errListUnconfirmed
	}
	return nil
}

func (p *Program) storeWraps(ctx context.Context, wraps []filing.Wrap) error {
	return p.storeWrapsOf(ctx, nil, wraps)
}

func (p *Program) storeWrapsOf(ctx context.Context, signedList []byte, wraps []filing.Wrap) error {
	for some := range slices.Chunk(wraps, wrapsPerCall) {
		if err := p.desks.AddToKeyStore(ctx, filing.KeyStore{List: signedList, Wraps: some}); err != nil {
			return err
		}
	}
	return nil
}
