package desk

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pquerna/otp/hotp"
	"golang.org/x/crypto/argon2"

	"example.org/wick/intake"
)

const (
	minPassphrase = 15 // characters, as NIST SP 800-63B asks of a passphrase alone
	// Argon2id's costs are RFC 9106's second recommendation. maxHashing bounds the memory that guessers can take.
	hashPasses, hashKiB, hashLanes = 3, 64 << 10, 4
	maxHashing                     = 2
	// One node takes this many attempts to sign in, from everyone together.
	loginsPerSecond, loginBurst = 5, 30
	// A name has freeAttempts on the whole cluster. Then it waits, twice as long each time.
	freeAttempts           = 5
	firstWait, longestWait = 30 * time.Second, 15 * time.Minute

	codePeriod     = 30 // seconds
	loginLifetime  = 12 * time.Hour
	inviteLifetime = 24 * time.Hour
	cookieName     = "lanternpost-desk"
)

var validName = regexp.MustCompile(`^[a-z][a-z0-9._-]{1,31}$`)

// A Key signs invitations. Whoever has it can make an administrator.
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
		return "", badInput("A name is 2 to 32 lower-case letters, digits, dots or dashes, and starts with a letter.")
	}
	b := binary.BigEndian.AppendUint64(nil, uint64(now.UnixMicro()))
	if b = append(b, 0); admin {
		b[8] = 1
	}
	b = append(b, name...)
	return "/join/" + base64.RawURLEncoding.EncodeToString(append(k.sign("invitation", b), b...)), nil
}

var errInvitation = problem{http.StatusForbidden, "This invitation has been used, is over a day old, or was not copied whole. Ask an administrator for a new one."}

func (k Key) parseInvitation(token string) (invitation, error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) < sha256.Size+9 || !hmac.Equal(b[:sha256.Size], k.sign("invitation", b[sha256.Size:])) {
		return invitation{}, errInvitation
	}
	b = b[sha256.Size:]
	return invitation{string(b[9:]), b[8] == 1, time.UnixMicro(int64(binary.BigEndian.Uint64(b)))}, nil
}

type account struct {
	Name       string
	Admin      bool
	Removed    bool
	Changed    time.Time // logins and invitations from before are void
	Salt, Hash []byte
	Secret     string // the authenticator's
	Step       int64  // of the last code taken, so that none is taken twice
	LastLogin  time.Time
}

// load decodes a shared entry into v, if it exists.
func (d *Desk) load(ctx context.Context, key string, v any) (intake.Entry, error) {
	e, err := d.node.Get(ctx, key)
	if e.Key = key; err == nil && e.Value != nil {
		err = json.Unmarshal(e.Value, v)
	}
	return e, err
}

// store replaces a shared entry with v, unless it has changed since it was loaded.
func (d *Desk) store(ctx context.Context, e intake.Entry, v any) error {
	e.Value, _ = json.Marshal(v) // plain structs always encode
	return d.node.Swap(ctx, e)
}

func (d *Desk) forget(ctx context.Context, e intake.Entry) error {
	e.Value = nil
	if err := d.node.Swap(ctx, e); !errors.Is(err, intake.ErrConflict) {
		return err
	}
	return nil
}

// Keys are not encrypted, so an account's does not hold its name.
func (d *Desk) accountKey(name string) string {
	return fmt.Sprintf("account/%x", d.cfg.Key.sign("account", []byte(name))[:16])
}

func (d *Desk) accounts(ctx context.Context) ([]account, error) {
	var all []account
	for e, err := range d.node.Entries(ctx, "account/", "") {
		var a account
		if err == nil {
			err = json.Unmarshal(e.Value, &a)
		}
		if err != nil {
			return nil, err
		}
		if !a.Removed {
			all = append(all, a)
		}
	}
	slices.SortFunc(all, func(a, b account) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}

// invited returns a valid invitation, and the entry of the account that it would replace.
func (d *Desk) invited(ctx context.Context, token string) (invitation, intake.Entry, error) {
	inv, err := d.cfg.Key.parseInvitation(token)
	if err != nil {
		return inv, intake.Entry{}, err
	}
	var a account
	e, err := d.load(ctx, d.accountKey(inv.Name), &a)
	if err == nil && (!inv.Issued.After(a.Changed) || d.now().Sub(inv.Issued) > inviteLifetime) {
		err = errInvitation
	}
	return inv, e, err
}

// enrol makes the invited account. The code shows that the authenticator has the secret.
func (d *Desk) enrol(v *visit, inv invitation, e intake.Entry, passphrase, secret, code string) (*account, error) {
	if utf8.RuneCountInString(passphrase) < minPassphrase {
		return nil, badInput(fmt.Sprintf("The passphrase needs at least %d characters. Four or five unrelated words are easy to remember.", minPassphrase))
	}
	now := d.now()
	a := &account{Name: inv.Name, Admin: inv.Admin, Changed: now, LastLogin: now, Salt: []byte(rand.Text()), Secret: secret}
	if inv.Issued.After(now) { // by a machine whose clock is ahead
		a.Changed = inv.Issued
	}
	if len(secret) != secretLength || !a.takeCode(code, now) {
		return nil, badInput("That code does not match. Scan the picture, check that your phone's clock is right, and type the six digits that it shows now.")
	}
	var err error
	if a.Hash, err = d.stretch(v.ctx, passphrase, a.Salt); err != nil {
		return nil, err
	}
	v.editor = a
	if err := d.record(v, "set up an account", ""); err != nil {
		return nil, err
	}
	if err = d.store(v.ctx, e, a); errors.Is(err, intake.ErrConflict) {
		err = errInvitation
	}
	return a, err
}

func (d *Desk) remove(v *visit, name string) error {
	if name == v.editor.Name {
		return badInput("You cannot remove your own account. Ask another administrator.")
	}
	if err := d.record(v, "removed an account", name); err != nil {
		return err
	}
	e, err := d.load(v.ctx, d.accountKey(name), new(account))
	if err != nil {
		return err
	}
	return d.store(v.ctx, e, account{Name: name, Removed: true, Changed: d.now()})
}

func (d *Desk) stretch(ctx context.Context, passphrase string, salt []byte) ([]byte, error) {
	select {
	case d.hashing <- struct{}{}:
		defer func() { <-d.hashing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return argon2.IDKey([]byte(passphrase), salt, hashPasses, hashKiB, hashLanes, 32), nil
}

// takeCode accepts a TOTP code (RFC 6238) of this period or a neighbour, once.
func (a *account) takeCode(code string, now time.Time) bool {
	present := now.Unix() / codePeriod
	for step := max(present-1, a.Step+1); step <= present+1; step++ {
		if hotp.Validate(strings.ReplaceAll(code, " ", ""), uint64(step), a.Secret) {
			a.Step = step
			return true
		}
	}
	return false
}

type attempts struct {
	Count int
	Next  time.Time
}

// attempt counts a try at a name before it is judged, so that guesses made in
// parallel, or on several nodes, all count. Names with no account are counted
// too, or the limit would give the others away; they share 65,536 entries.
func (d *Desk) attempt(ctx context.Context, name string) (key string, err error) {
	if !d.logins.Allow() {
		return "", problem{http.StatusTooManyRequests, "Too many people are signing in at once. Wait a few seconds, then try again."}
	}
	key = fmt.Sprintf("attempts/%x", d.cfg.Key.sign("attempts", []byte(name))[:2])
	for {
		var a attempts
		e, err := d.load(ctx, key, &a)
		if err != nil {
			return "", err
		}
		now := d.now()
		if now.Before(a.Next) {
			return "", problem{http.StatusTooManyRequests, "There have been too many attempts for this name. Try again in " + span(a.Next.Sub(now)) + "."}
		}
		if a.Count++; a.Count >= freeAttempts {
			a.Next = now.Add(min(firstWait<<min(a.Count-freeAttempts, 10), longestWait))
		}
		if err := d.store(ctx, e, a); !errors.Is(err, intake.ErrConflict) {
			return key, err
		}
	}
}

var errLogin = problem{http.StatusUnauthorized, "The name, passphrase or code is wrong. Check all three; a code works only once, so wait for the next if you have just used it."}

// authenticate checks both factors, and never says which was wrong.
func (d *Desk) authenticate(v *visit, name, passphrase, code string) (*account, error) {
	name = strings.ToLower(strings.TrimSpace(name))
	counter, err := d.attempt(v.ctx, name)
	if err != nil {
		return nil, err
	}
	a := new(account)
	e, err := d.load(v.ctx, d.accountKey(name), a)
	if err != nil {
		return nil, err
	}
	hash, err := d.stretch(v.ctx, passphrase, a.Salt)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(hash, a.Hash) != 1 || !a.takeCode(code, d.now()) {
		return nil, cmp.Or[error](d.recordFailure(v, a.Name), errLogin)
	}
	a.LastLogin = d.now()
	if err := d.store(v.ctx, e, a); errors.Is(err, intake.ErrConflict) {
		return nil, errLogin // the same code, at the same instant
	} else if err != nil {
		return nil, err
	}
	if e, err = d.load(v.ctx, counter, new(attempts)); err != nil {
		return nil, err
	}
	return a, d.forget(v.ctx, e)
}

// A login is a signed-in browser or program. Only its token's hash is kept.
type login struct {
	Name    string
	Account time.Time // the account's Changed
	Expires time.Time
}

func loginKey(token string) string { return fmt.Sprintf("login/%x", sha256.Sum256([]byte(token))) }

func (d *Desk) signIn(v *visit, a *account) (token string, expires time.Time, err error) {
	v.editor = a
	if err := d.record(v, "signed in", ""); err != nil {
		return "", expires, err
	}
	token, expires = rand.Text(), d.now().Add(loginLifetime)
	return token, expires, d.store(v.ctx, intake.Entry{Key: loginKey(token)}, login{a.Name, a.Changed, expires})
}

func (d *Desk) signOut(v *visit) error {
	e, err := d.load(v.ctx, loginKey(v.token()), new(login))
	if err != nil {
		return err
	}
	return errors.Join(d.forget(v.ctx, e), d.record(v, "signed out", ""))
}

// token is the API's bearer token or the pages' cookie. Neither takes the other's.
func (v *visit) token() string {
	if v.api() {
		return strings.TrimPrefix(v.r.Header.Get("Authorization"), "Bearer ")
	}
	if c, err := v.r.Cookie(cookieName); err == nil {
		return c.Value
	}
	return ""
}

func (v *visit) setCookie(token string, maxAge int) {
	http.SetCookie(v.w, &http.Cookie{Name: cookieName, Value: token, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: v.r.TLS != nil, SameSite: http.SameSiteStrictMode})
}

// identify asks the cluster every time, so that signing out or being removed holds on all nodes at once.
func (d *Desk) identify(v *visit) (*account, error) {
	if v.token() == "" {
		return nil, errSignedOut
	}
	var l login
	if _, err := d.load(v.ctx, loginKey(v.token()), &l); err != nil {
		return nil, err
	}
	if !d.now().Before(l.Expires) {
		return nil, errSignedOut
	}
	a := new(account)
	if _, err := d.load(v.ctx, d.accountKey(l.Name), a); err != nil {
		return nil, err
	}
	if a.Removed || !a.Changed.Equal(l.Account) {
		return nil, errSignedOut
	}
	return a, nil
}

func (d *Desk) expireLogins(ctx context.Context) error {
	for e, err := range d.node.Entries(ctx, "login/", "") {
		var l login
		if err == nil && json.Unmarshal(e.Value, &l) == nil && d.now().After(l.Expires) {
			err = d.forget(ctx, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
