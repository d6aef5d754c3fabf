package desk

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.org/wick/intake"
)

const (
	// One node takes this many attempts to sign in, from everyone together.
	loginsPerSecond, loginBurst = 5, 30
	// A name has freeAttempts on the whole cluster. Then it waits, twice as long each time.
	freeAttempts           = 5
	firstWait, longestWait = 30 * time.Second, 15 * time.Minute

	loginLifetime = 12 * time.Hour
	cookieName    = "lanternpost-desk"
)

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

type loginPage struct{ Name, Next string }

func (d *Desk) loginPage(v *visit) error {
	return d.render(v, "login", page{Title: "Sign in", Data: loginPage{Next: v.r.Form.Get("next")}})
}

func (d *Desk) loginForm(v *visit) error {
	form := v.r.PostForm
	a, err := d.authenticate(v, form.Get("name"), form.Get("passphrase"), form.Get("code"))
	if err != nil {
		return d.render(v, "login", page{Title: "Sign in", Problem: d.explain(err), Data: loginPage{form.Get("name"), form.Get("next")}})
	}
	return d.admit(v, a, form.Get("next"))
}

func (d *Desk) admit(v *visit, a *account, next string) error {
	token, _, err := d.signIn(v, a)
	if err != nil {
		return err
	}
	v.setCookie(token, 0) // it goes when the browser closes
	if !strings.HasPrefix(next, "/c/") || strings.ContainsAny(next, `.\%`) {
		next = "/" // never somewhere that a link chose
	}
	return v.redirect(next)
}

func (d *Desk) logoutForm(v *visit) error {
	if err := d.signOut(v); err != nil {
		return err
	}
	v.setCookie("", -1)
	v.w.Header().Set("Clear-Site-Data", `"storage"`) // drafts
	return v.redirect("/login")
}
