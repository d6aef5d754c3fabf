package screens

import (
	"net/http"
	"strings"
)

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// token is the API's bearer token or the pages' cookie. Neither takes the other's.
func (v *visit) token() string {
	if v.api() {
		return bearer(v.r)
	}
	return v.readCookie(v.cookie)
}

func (v *visit) readCookie(name string) string {
	if c, err := v.r.Cookie(name); err == nil {
		return c.Value
	}
	return ""
}

// A browser keeps its [Login.Device] in a second cookie, for a year.
const (
	deviceSuffix = "-device"
	deviceAge    = 365 * 24 * 60 * 60
)

// keepLogin gives the browser its cookies. The sign-in's goes when the browser closes.
func (v *visit) keepLogin(l Login) {
	v.setCookie(v.cookie, l.Token, 0)
	if l.Device != "" {
		v.setCookie(v.cookie+deviceSuffix, l.Device, deviceAge)
	}
}

func (v *visit) setCookie(name, value string, maxAge int) {
	http.SetCookie(v.w, &http.Cookie{Name: name, Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: v.r.TLS != nil, SameSite: http.SameSiteStrictMode})
}

type loginPage struct{ Name, Next string }

func (s *Screens) loginPage(v *visit) error {
	return s.render(v, "login", page{Title: "Sign in", Data: loginPage{Next: v.r.Form.Get("next")}})
}

func (s *Screens) loginForm(v *visit) error {
	form := v.r.PostForm
	l, err := s.store.SignIn(v.ctx, Credentials{form.Get("name"), form.Get("passphrase"), form.Get("code"), v.readCookie(v.cookie + deviceSuffix)})
	if err != nil {
		return s.render(v, "login", page{Title: "Sign in", Problem: s.explain(err), Data: loginPage{form.Get("name"), form.Get("next")}})
	}
	v.keepLogin(l)
	next := form.Get("next")
	if !strings.HasPrefix(next, "/c/") || strings.ContainsAny(next, `.\%`) {
		next = "/" // never somewhere that a link chose
	}
	return v.redirect(next)
}

// clearBrowser has it forget its sign-in and its drafts.
func (v *visit) clearBrowser() {
	v.editor = nil
	v.setCookie(v.cookie, "", -1)
	v.w.Header().Set("Clear-Site-Data", `"storage"`)
}

func (s *Screens) logoutForm(v *visit) error {
	err := s.store.SignOut(v.ctx)
	if err != nil && !Untold(err) {
		return err
	}
	v.clearBrowser()
	if err != nil {
		return err
	}
	return v.redirect("/login")
}
