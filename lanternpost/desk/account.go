package desk

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/pquerna/otp/hotp"
	"golang.org/x/crypto/argon2"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
)

var validName = regexp.MustCompile(`^[a-z][a-z0-9._-]{1,31}$`)

// A Key signs invitations. Whoever has it can make an administrator. It also names the accounts, so
// a new one voids them all, and every login.
type Key [32]byte

func (k Key) sign(purpose string, b []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append([]byte(purpose+"\x00"), b...))
	return mac.Sum(nil)
}

// An invitation lets one person set a passphrase and an authenticator, for a new
// account or in place of lost ones. It is signed and not stored, so an operator
// can make the first with no way into the cluster. Using it, or removing the
// account, voids it and all that are older.
type invitation struct {
	Name   string
	Admin  bool
	Issued time.Time
}

// Invite returns the path, on any node, at which name can set up an account within a day.
func (k Key) Invite(name string, admin bool, now time.Time) (string, error) {
	if !validName.MatchString(name) {
		return "", screens.BadInput("A name is 2 to 32 lower-case letters, digits, dots or dashes, and starts with a letter.")
	}
	b := binary.BigEndian.AppendUint64(nil, uint64(now.UnixMicro()))
	b = append(b, 0)
	if admin {
		b[8] = 1
	}
	b = append(b, name...)
	return "/join/" + base64.RawURLEncoding.EncodeToString(append(k.sign("invitation", b), b...)), nil
}

var errInvitation = screens.Refusal(http.StatusForbidden, "This invitation has been used or cancelled, is over a day old, or was not copied whole. Ask an administrator for a new one.")

var errRestoredInvitation = screens.Refusal(http.StatusForbidden, "This invitation is from before the desk came back from a backup. Ask an administrator or the operator for a new one.")

var errEarlyInvitation = screens.Refusal(http.StatusForbidden, "This invitation was made on a machine whose clock is ahead. Ask an administrator to set that clock, and for a new one.")

func (k Key) parseInvitation(token string) (invitation, error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) < sha256.Size+9 || !hmac.Equal(b[:sha256.Size], k.sign("invitation", b[sha256.Size:])) {
		return invitation{}, errInvitation
	}
	b = b[sha256.Size:]
	return invitation{string(b[9:]), b[8] == 1, time.UnixMicro(int64(binary.BigEndian.Uint64(b)))}, nil
}

type account struct {
	Name     string
	Tag      string `json:",omitempty"` // tells a later holder of the name from the first: see roster.go
	Admin    bool
	Removed  bool
	Removals int       `json:",omitempty"` // of this name, ever
	Changed  time.Time // logins and invitations from before are void
	Settled  int       `json:",omitempty"` // how often: see settle.go
	// Enrolled is when its secrets last changed, and Appointed its role. Each is zero if that is Changed.
	Enrolled, Appointed time.Time `json:",omitzero"`
	Salt, Hash          []byte
	Secret              string // the authenticator's
	Step                int64  // of the last code taken, so that none is taken twice
	LastLogin           time.Time
	Origins             []string // the latest addresses that it signed in from
	// Failures counts the tries since then that had one factor right. Enough of them have it Locked, until that time.
	Failures int       `json:",omitempty"`
	Locked   time.Time `json:",omitzero"`

	// These come from the key list, and are set only in a roster. keyless says that it cannot answer what it is shown.
	teams   []uint16
	keyless bool
}

func (a account) enrolled() time.Time  { return cmp.Or(a.Enrolled, a.Changed) }
func (a account) appointed() time.Time { return cmp.Or(a.Appointed, a.Changed) }

func (a *account) changeSecretsAt(t time.Time) {
	a.Appointed = a.appointed()
	a.Enrolled = time.Time{}
	a.Changed = t
}

// appoint sets the role, as of Changed.
func (a *account) appoint(admin bool) {
	a.Admin = admin
	a.Appointed = time.Time{}
}

// Keys are not encrypted, so an account's does not hold its name.
func (d *Desk) accountKey(name string) string {
	return fmt.Sprintf(accountPrefix+"%x", d.cfg.Key.sign("account", []byte(name))[:16])
}

// account returns the account of a name, which has no Hash if there is none.
func (d *Desk) account(ctx context.Context, name string) (account, intake.Entry, error) {
	return load[account](ctx, d, d.accountKey(name))
}

// An invitee has a valid invitation, which would replace an account in its entry.
type invitee struct {
	invitation
	old   account
	entry intake.Entry
}

func (d *Desk) invited(ctx context.Context, token string) (invitee, error) {
	inv, err := d.cfg.Key.parseInvitation(token)
	in := invitee{invitation: inv}
	if err != nil {
		return in, err
	}
	// One from the future would outlive the account's removal, and void all later ones until its time came.
	if inv.Issued.Sub(d.latest()) > inviteEarly {
		return in, errEarlyInvitation
	}
	if err := d.awaitRound(ctx, staleAfter); err != nil {
		return in, err
	}
	note, _, err := load[invitationNote](ctx, d, d.noteKey(inv))
	if err != nil {
		return in, err
	}
	suspended, err := d.suspended(ctx)
	if err != nil {
		return in, err
	}
	if !inv.Issued.After(suspended) {
		return in, errRestoredInvitation
	}
	r, err := d.roster(ctx)
	if err != nil {
		return in, err
	}
	in.old, in.entry, err = d.holder(ctx, inv.Name)
	if err == nil && (note.cancelled(r) || !inv.Issued.After(in.old.Changed) || d.latest().Sub(inv.Issued) > inviteLifetime) {
		err = errInvitation
	}
	return in, err
}

// enrol makes the invited account. The code shows that the authenticator has the secret.
func (d *Desk) enrol(v *visit, inv invitee, passphrase, secret, code string) (err error) {
	if err := v.checkVersionOf(inv.old); err != nil {
		return err
	}
	passphrase = plainPassphrase(passphrase)
	if utf8.RuneCountInString(passphrase) < minPassphrase {
		return screens.BadInput(fmt.Sprintf("The passphrase needs at least %d characters. Four or five unrelated words are easy to remember.", minPassphrase))
	}
	now := d.now()
	a := new(inv.old.successor())
	a.changeSecretsAt(slices.MaxFunc([]time.Time{now, inv.Issued}, time.Time.Compare)) // its maker's clock may be ahead
	if inv.Admin && !a.Admin {
		a.appoint(true)
	}
	a.Salt = []byte(rand.Text())
	a.Secret = secret
	step, codeRight := a.matchCode(code, now)
	if len(secret) != screens.SecretLength || !codeRight {
		return screens.BadInput("That code does not match. Scan the picture, check that your phone's clock is right, and type the six digits that it shows now.")
	}
	a.noteSignIn(now, step, v.origin())
	a.Hash, err = d.stretch(v.ctx, passphrase, a.Salt, true)
	if err != nil {
		return err
	}
	v.editor = a
	if err := d.record(v, "set up an account", ""); err != nil {
		return err
	}
	stands, err := d.publishSignIn(v.ctx, inv.entry, *a)
	switch {
	case errors.Is(err, intake.ErrConflict) || err == nil && !stands:
		return errInvitation
	case err != nil:
		return errUnsettled
	case inv.old.Hash != nil:
		return d.void(v.ctx, inv.entry.Key, a)
	}
	d.room.Archived(v.ctx) // or the invitation would work again after a restore
	return nil
}

func (d *Desk) remove(v *visit, name string) error {
	return d.changeAccount(v, "removed an account", name, func(a *account) error {
		*a = a.withoutSecrets()
		a.Admin = false
		a.Removed = true
		a.Removals++
		return nil
	})
}

func (d *Desk) setRole(v *visit, name string, admin bool) error {
	action := "took away an administrator's role"
	if admin {
		action = "made an administrator"
	}
	return d.changeAccount(v, action, name, func(a *account) error {
		if !a.held() {
			return errNoEditor
		}
		a.appoint(admin)
		return nil
	})
}

// changeAccount edits another editor's account as the page showed it, and voids its logins and invitations.
func (d *Desk) changeAccount(v *visit, action, name string, edit func(*account) error) error {
	if name == v.editor.Name {
		return screens.BadInput("You cannot change your own account. Ask another administrator.")
	}
	if !validName.MatchString(name) {
		return errNoEditor
	}
	if err := d.record(v, action, name); err != nil {
		return err
	}
	changed, err := d.rewrite(v.ctx, name, func(a *account) error {
		if err := v.checkVersionOf(*a); err != nil {
			return err
		}
		a.Enrolled = a.enrolled()
		a.Changed = a.Changed.Add(time.Nanosecond) // never earlier, or the invitation that it was made with would work again
		a.Changed = slices.MaxFunc([]time.Time{a.Changed, d.now(), d.stamp()}, time.Time.Compare)
		return edit(a)
	})
	if err != nil {
		return err
	}
	return d.void(v.ctx, d.accountKey(name), changed)
}

// errBusy means that guessers have taken all the time that strangers' passphrases may have.
var errBusy = errors.New("too many passphrases are waiting")

// stretch hashes a passphrase. There is one permit for trusted visitors and one for all others, which
// bounds the memory and the time that guessers can take, and keeps them out of editors' way.
func (d *Desk) stretch(ctx context.Context, passphrase string, salt []byte, trusted bool) ([]byte, error) {
	permit := d.trustedPermit
	var busy <-chan time.Time
	if !trusted {
		busy = time.After(screens.Patience / 2) // while there is still time to fail as any wrong guess does
		permit = d.strangersPermit
		impatient, cancel := context.WithTimeout(ctx, strangersWait)
		defer cancel()
		if d.strangersPace.Wait(impatient) != nil {
			return nil, errBusy
		}
	}
	select {
	case permit <- struct{}{}:
		defer func() { <-permit }()
	case <-busy:
		return nil, errBusy
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return argon2.IDKey([]byte(passphrase), salt, hashPasses, hashKiB, hashLanes, 32), nil
}

// matchCode reports whether a TOTP code (RFC 6238) is of this period or a neighbour, and later than the last that was taken.
func (a *account) matchCode(code string, now time.Time) (step int64, matches bool) {
	present := now.Unix() / codePeriod
	for step := max(present-1, a.Step+1); step <= present+1; step++ {
		if hotp.Validate(plainCode(code), uint64(step), a.Secret) {
			return step, true
		}
	}
	return 0, false
}
