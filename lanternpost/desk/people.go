package desk

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"html/template"
	"net/url"
	"strings"

	"example.org/wick/lanternpost/landing"
)

// secretLength is an authenticator's secret in base32: the 160 bits that RFC 4226 recommends.
const secretLength = 32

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
	err = d.enrol(v, inv, entry, form.Get("passphrase"), form.Get("secret"), form.Get("code"))
	if err != nil && !untold(err) {
		v.editor = nil
		return d.renderJoin(v, inv, form.Get("secret"), d.explain(err))
	}
	if err := cmp.Or(d.admit(v), err); err != nil {
		return err
	}
	return v.redirect("/")
}

func (d *Desk) renderJoin(v *visit, inv invitation, secret string, p problem) error {
	if len(secret) != secretLength {
		return badInput("The form was altered. Open the invitation again.")
	}
	picture, err := landing.QRCode("otpauth://totp/Lanternpost:" + inv.Name + "?issuer=Lanternpost&secret=" + url.QueryEscape(secret))
	if err != nil {
		return err
	}
	return d.render(v, "join", page{Title: "Set up your account", Problem: p, Data: struct {
		Name, Secret, Passphrase string
		Picture                  template.URL
	}{inv.Name, secret, v.r.PostForm.Get("passphrase"), template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(picture))}})
}

type peoplePage struct {
	Accounts      []account
	Name, Link    string
	Admin         bool
	SourceAddress string
	Reminders     []dispatch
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
	p.Link = "https://" + v.r.Host + path
	if v.r.TLS == nil {
		p.Link = "http://" + v.r.Host + path
	}
	return d.renderPeople(v, p, nil)
}

func (d *Desk) renderPeople(v *visit, p peoplePage, cause error) (err error) {
	p.Accounts, err = d.accounts(v.ctx)
	if err != nil {
		return err
	}
	p.SourceAddress = d.node.Address().String()
	p.Reminders = d.dispatches(v.ctx)
	shown := page{Title: "People", Data: p}
	if cause != nil {
		shown.Problem = d.explain(cause)
	}
	return d.render(v, "people", shown)
}
