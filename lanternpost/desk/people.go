package desk

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"html/template"
	"image/png"
	"net/http"
	"net/url"
	"strings"

	"github.com/pquerna/otp"
)

// secretLength is an authenticator's secret in base32: the 160 bits that RFC 4226 recommends.
const secretLength = 32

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

func (d *Desk) joinPage(v *visit) error {
	inv, _, err := d.invited(v.ctx, v.r.PathValue("token"))
	if err != nil {
		return err
	}
	return d.renderJoin(v, inv, (rand.Text() + rand.Text())[:secretLength], problem{})
}

func (d *Desk) joinForm(v *visit) error {
	inv, entry, err := d.invited(v.ctx, v.r.PathValue("token"))
	if err != nil {
		return err
	}
	form := v.r.PostForm
	a, err := d.enrol(v, inv, entry, form.Get("passphrase"), form.Get("secret"), form.Get("code"))
	if err != nil {
		v.editor = nil
		return d.renderJoin(v, inv, form.Get("secret"), d.explain(err))
	}
	return d.admit(v, a, "")
}

func (d *Desk) renderJoin(v *visit, inv invitation, secret string, p problem) error {
	key, err := otp.NewKeyFromURL("otpauth://totp/Lanternpost:" + inv.Name + "?issuer=Lanternpost&secret=" + url.QueryEscape(secret))
	if err != nil || len(secret) != secretLength {
		return badInput("The form was altered. Open the invitation again.")
	}
	picture, err := key.Image(180, 180)
	if err != nil {
		return err
	}
	var b bytes.Buffer
	if err := png.Encode(&b, picture); err != nil {
		return err
	}
	return d.render(v, "join", page{Title: "Set up your account", Problem: p, Data: struct {
		Name, Secret, Passphrase string
		Picture                  template.URL
	}{inv.Name, secret, v.r.PostForm.Get("passphrase"), template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(b.Bytes()))}})
}

type peoplePage struct {
	Accounts      []account
	Name, Link    string
	Admin         bool
	SourceAddress string
}

func (d *Desk) peoplePage(v *visit) error { return d.renderPeople(v, peoplePage{}, nil) }

func (d *Desk) peopleForm(v *visit) error {
	form := v.r.PostForm
	if form.Has("remove") {
		if err := d.remove(v, form.Get("remove")); err != nil {
			return d.renderPeople(v, peoplePage{}, err)
		}
		return v.redirect("/people")
	}
	p := peoplePage{Name: strings.ToLower(strings.TrimSpace(form.Get("name"))), Admin: form.Has("admin")}
	path, err := d.cfg.Key.Invite(p.Name, p.Admin, d.now())
	if err != nil {
		return d.renderPeople(v, p, err)
	}
	action := "invited an editor"
	if p.Admin {
		action = "invited an administrator"
	}
	if err := d.record(v, action, p.Name); err != nil {
		return d.renderPeople(v, p, err)
	}
	if p.Link = "https://" + v.r.Host + path; v.r.TLS == nil {
		p.Link = "http://" + v.r.Host + path
	}
	return d.renderPeople(v, p, nil)
}

func (d *Desk) renderPeople(v *visit, p peoplePage, cause error) (err error) {
	if p.Accounts, err = d.accounts(v.ctx); err != nil {
		return err
	}
	p.SourceAddress = d.node.Address().String()
	shown := page{Title: "People", Data: p}
	if cause != nil {
		shown.Problem = d.explain(cause)
	}
	return d.render(v, "people", shown)
}

func (d *Desk) auditPage(v *visit) error {
	events, next, err := d.events(v.ctx, v.r.Form.Get("after"))
	if err != nil {
		return err
	}
	return d.render(v, "audit", page{Title: "Audit log", Data: struct {
		Events []event
		Next   string
	}{events, next}})
}

// fail tells the editor what went wrong, in the form that the request wants.
func (d *Desk) fail(v *visit, err error) {
	p := d.explain(err)
	switch {
	case v.api():
		if p == errSignedOut {
			p.text = "Get a token from POST /api/login, and send it as \"Authorization: Bearer TOKEN\"."
		}
		v.json(p.status, map[string]string{"error": p.text})
	case v.live() || v.r.URL.Path == "/healthz":
		http.Error(v.w, p.text, p.status)
	case p == errSignedOut && v.r.Method == http.MethodGet && v.r.URL.Path == "/":
		v.redirect("/login")
	case p == errSignedOut && v.r.Method == http.MethodGet:
		v.redirect("/login?next=" + url.QueryEscape(v.r.URL.Path))
	default:
		// What the editor wrote comes back in a form that can be sent again.
		d.render(v, "problem", page{Title: "That did not work", Problem: p, Data: v.r.PostForm})
	}
}
