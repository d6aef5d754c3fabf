package editor

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

const (
	// viewWait is how long a request waits for this run's first view.
	viewWait = 10 * time.Second
	// viewLasts is how long the program goes on writing with no view, which might have told it of a removal.
	viewLasts = 24 * time.Hour
)

// A keyring is what the program trusts and can open, at one time. It is replaced, and never changed.
type keyring struct {
	sealing.Trust
	sighting
	trouble  func() error // as in the Config
	masthead lanternpost.Masthead
	unusable error // why the masthead or the list cannot be read
	// current says that the personnel are the list's own, and not those of an earlier one.
	current  bool
	teams    map[sealing.KeyID]*sealing.Keys
	teamKeys map[sealing.KeyID]bool // all that there have been
	people   map[sealing.Fingerprint]sealing.Person
	// stamp changes whenever a bad verdict could.
	stamp uint64
}

// A sighting is what this run has seen of the network's view.
type sighting struct {
	seen, epoch time.Time
	// published is the serial of the view's list. The folder may know of a later one.
	published uint64
}

func (p *Program) followCards(ctx context.Context) error {
	cards, err := p.cfg.Cards(ctx)
	if err != nil {
		return err
	}
	for card := range cards {
		// The monotonic clock stands still while a laptop sleeps.
		seen := sighting{seen: time.Now().Round(0), epoch: card.Began, published: card.DelegatedSerial}
		card.Began = time.Time{}
		if err := p.learn(&seen, func(s *secrets) { s.Card = card.Latest(s.Card) }); err != nil {
			return err
		}
		p.keysDue.raise()
	}
	return nil
}

// learn edits the secrets, and makes the keyring of them. A nil sighting leaves the last.
func (p *Program) learn(seen *sighting, edit func(*secrets)) error {
	p.learning.Lock()
	defer p.learning.Unlock()
	if err := p.folder.update(edit); err != nil {
		return err
	}
	old := p.keyring.Load()
	if seen == nil {
		seen = &old.sighting
	}
	k := newKeyring(p.folder.secrets(), *seen, old)
	p.keyring.Store(k)
	if k.stamp != old.stamp {
		for row := range p.allRows() {
			if row.Doubtful && row.Judged != k.stamp {
				p.backlog.add(row.Place())
			}
		}
	}
	return nil
}

func newKeyring(s *secrets, seen sighting, old *keyring) *keyring {
	k := &keyring{sighting: seen, trouble: old.trouble, teams: map[sealing.KeyID]*sealing.Keys{}, people: map[sealing.Fingerprint]sealing.Person{}}
	k.Address = s.Address
	k.Began = seen.epoch
	k.Personnel = parsePersonnel(s.Verified.Personnel)
	k.masthead, k.unusable = lanternpost.ParseMasthead(s.Card.Text)
	if k.unusable != nil || k.masthead.Sealing == nil {
		return k
	}
	k.Recovery = k.masthead.Sealing.Recovery
	k.Converted = k.masthead.Sealing.Converted
	for _, person := range k.Personnel.Editors {
		k.people[person.Identity.Fingerprint()] = person
	}
	k.teamKeys = map[sealing.KeyID]bool{}
	for _, key := range k.Personnel.Keys {
		k.teamKeys[key.Key.ID()] = true
	}
	for _, t := range s.Teams {
		k.teams[t.Key] = old.teams[t.Key]
		if k.teams[t.Key] == nil {
			k.teams[t.Key] = t.Seed.Keys()
		}
	}
	if seen.published == 0 || s.Card.DelegatedSerial == 0 { // the folder's word alone may be a month old
		return k
	}
	k.List, k.unusable = sealing.ParseList(s.Card.Delegated)
	if k.List != nil {
		k.current = sha256.Sum256(s.Verified.Personnel) == k.List.Personnel
		sum := sha256.Sum256(fmt.Append(nil, s.Card.Serial, k.List.Editors, k.InDate(), len(k.people), len(k.teams)))
		k.stamp = binary.BigEndian.Uint64(sum[:])
	}
	return k
}

// parsePersonnel reads them without asking which list names them. Bytes that are not personnel give nobody.
func parsePersonnel(b []byte) *sealing.Personnel {
	personnel, err := sealing.ParsePersonnel(b, &sealing.List{Personnel: sha256.Sum256(b)})
	if err != nil {
		return new(sealing.Personnel)
	}
	return personnel
}

// whyNoView names the cause, such as a wrong clock, if that is known.
func (k *keyring) whyNoView() error {
	if k.trouble == nil {
		return errNoView
	}
	if cause := k.trouble(); cause != nil {
		return unavailable(noView + local(cause).Error())
	}
	return errNoView
}

func lacksView(err error) bool { return err != nil && strings.HasPrefix(err.Error(), noView) }

// checkSealed fails unless this run's view says that the newsroom seals.
func (k *keyring) checkSealed() error {
	switch {
	case k.seen.IsZero():
		return k.whyNoView()
	case k.unusable != nil:
		return worded(http.StatusConflict, k.unusable)
	case k.masthead.Sealing == nil:
		return errUnsealed
	}
	return nil
}

// checkReader fails unless an editor's program can judge entries.
func (k *keyring) checkReader(me sealing.Identity) error {
	if err := k.checkSealed(); err != nil {
		return err
	}
	if k.List == nil {
		return errNoList
	}
	listed, known := k.List.Editor(me.Fingerprint())
	switch {
	case !known:
		return errNotEnrolled
	case len(listed.Teams) == 0:
		return errFormer
	case len(k.teams) == 0:
		return errNoTeamKey
	case time.Since(k.seen) > viewLasts:
		return k.whyNoView()
	}
	return nil
}

// reader returns the keyring, if entries can be judged by it. It waits for what is on its way.
func (p *Program) reader(ctx context.Context) (k *keyring, err error) {
	eventually(ctx, viewWait, func() bool {
		k = p.keyring.Load()
		err = k.checkReader(p.me.Identity())
		return !lacksView(err) && err != errNoTeamKey
	})
	return k, err
}

// Masthead returns the view's, and never a desk's.
func (p *Program) Masthead(ctx context.Context) (lanternpost.Masthead, error) {
	if !eventually(ctx, viewWait, func() bool { return !p.keyring.Load().seen.IsZero() }) {
		return lanternpost.Masthead{}, p.keyring.Load().whyNoView()
	}
	k := p.keyring.Load()
	return k.masthead, worded(http.StatusConflict, k.unusable)
}

// present returns the editors whose keys are in the list and not former, in the order of their enrolment.
func present(list *sealing.List, personnel *sealing.Personnel) []sealing.Person {
	if list == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(personnel.Editors), func(e sealing.Person) bool { return !list.Member(e.Identity.Fingerprint(), 0) })
}

// called returns the one among some editors who has a name, or an account's ID.
func called(name string, editors []sealing.Person) (sealing.Person, bool) {
	i := slices.IndexFunc(editors, func(e sealing.Person) bool { return e.Name == name || e.Account == name })
	if i < 0 {
		return sealing.Person{}, false
	}
	return editors[i], true
}

// teamName is empty for team 0.
func (k *keyring) teamName(number uint16) string {
	if number == 0 {
		return ""
	}
	if k.List != nil {
		if team, found := k.List.Team(number); found {
			return team.Name
		}
	}
	return fmt.Sprintf("team %d, which has ended", number)
}
