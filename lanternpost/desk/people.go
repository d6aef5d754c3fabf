package desk

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"html/template"
	"net/url"

	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/landing"
)

// secretLength is an authenticator's secret in base32: the 160 bits that RFC 4226 recommends.
const secretLength = 32

func (d *Desk) joinPage(v *visit) error {
	inv, err := d.invited(v.ctx, v.r.PathValue("token"))
	if err != nil {
		return err
	}
	return d.renderJoin(v, inv, (rand.Text() + rand.Text())[:secretLength], problem{})
}

func (d *Desk) joinForm(v *visit) error {
	inv, err := d.invited(v.ctx, v.r.PathValue("token"))
	if err != nil {
		return err
	}
	form := v.r.PostForm
	err = d.enrol(v, inv, form.Get("passphrase"), form.Get("secret"), form.Get("code"))
	if err != nil && !untold(err) {
		v.editor = nil
		return d.renderJoin(v, inv, form.Get("secret"), d.explain(err))
	}
	if err := cmp.Or(d.admit(v), err); err != nil {
		return err
	}
	return v.redirect("/")
}

func (d *Desk) renderJoin(v *visit, inv invitee, secret string, p problem) error {
	if len(secret) != secretLength {
		return badInput("The form was altered. Open the invitation again.")
	}
	picture, err := landing.QRCode("otpauth://totp/Lanternpost:" + inv.Name + "?issuer=Lanternpost&secret=" + url.QueryEscape(secret))
	if err != nil {
		return err
	}
	return d.render(v, "join", page{Title: "Set up your account", Problem: p, Data: struct {
		Name, Version, Secret, Passphrase string
		Picture                           template.URL
	}{inv.Name, inv.old.Version(), secret, v.r.PostForm.Get("passphrase"), template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(picture))}})
}

type peoplePage struct {
	Roster      roster
	Accounts    []account
	Invitations []invitationNote
	Stranded    []stranding
	Silent      fanout.Silence // cells that could not say what is stranded there
	report
	// The form for an invitation, and the link that it has made.
	Name, Link string
	Admin      bool

	SourceAddress string
	Reminders     []dispatch
}

func (d *Desk) peoplePage(v *visit) error {
	p := peoplePage{report: reportOf(v.r.Form)}
	if v.r.Form.Has("settled") {
		p.Done = "The account is settled: no change that was asked for earlier can still be made. This is how it stands."
	}
	return d.renderPeople(v, p, nil)
}

func (d *Desk) peopleForm(v *visit) (err error) {
	form := v.r.PostForm
	next := "/people"
	switch {
	case form.Has("remove"):
		err = d.remove(v, form.Get("remove"))
	case form.Has("promote"):
		err = d.setRole(v, form.Get("promote"), true)
	case form.Has("demote"):
		err = d.setRole(v, form.Get("demote"), false)
	case form.Has("settle"):
		err = d.settle(v, form.Get("settle"))
		next += "?settled"
	case form.Has("cancel"):
		err = d.cancelInvitation(v, form.Get("cancel"))
	case form.Has("stranded"):
		t, err := d.reassign(v, form.Get("stranded"), form.Get("heir"))
		if err != nil {
			return d.renderPeople(v, peoplePage{}, err)
		}
		next += "?" + t.fields("reassign").Encode()
	default:
		return d.inviteForm(v)
	}
	if err != nil {
		return d.renderPeople(v, peoplePage{}, err)
	}
	return v.redirect(next)
}

func (d *Desk) inviteForm(v *visit) error {
	p := peoplePage{Name: plainName(v.r.PostForm.Get("name")), Admin: v.r.PostForm.Has("admin")}
	path, err := d.invite(v, p.Name, p.Admin)
	if err != nil {
		return d.renderPeople(v, p, err)
	}
	p.Link = "https://" + v.r.Host + path
	if v.r.TLS == nil {
		p.Link = "http://" + v.r.Host + path
	}
	return d.renderPeople(v, p, nil)
}

func (d *Desk) renderPeople(v *visit, p peoplePage, cause error) (err error) {
	p.Roster, err = d.roster(v.ctx)
	if err == nil {
		p.Invitations, err = d.openInvitations(v.ctx, p.Roster)
	}
	if err != nil {
		return cmp.Or(cause, err)
	}
	p.Accounts = p.Roster.editors()
	audiences, silent := d.audiences(v.ctx)
	p.Stranded = p.Roster.strandings(audiences)
	p.Silent = silent
	p.SourceAddress = d.node.Address().String()
	p.Reminders = d.dispatches(v.ctx)
	shown := page{Title: "People", Data: p}
	if cause != nil {
		shown.Problem = d.explain(cause)
	}
	return d.render(v, "people", shown)
}
