package screens

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"html/template"
	"net/http"
	"net/url"
	"regexp"
	"slices"

	"example.org/wick/lanternpost/landing"
)

// SecretLength is an authenticator's secret in base32: the 160 bits that RFC 4226 recommends.
const SecretLength = 32

func (s *Screens) joinPage(v *visit) error {
	inv, err := s.store.Invited(v.ctx, v.r.PathValue("token"))
	if err != nil {
		return err
	}
	return s.renderJoin(v, inv, (rand.Text() + rand.Text())[:SecretLength], Problem{})
}

func (s *Screens) joinForm(v *visit) error {
	invitation := v.r.PathValue("token")
	inv, err := s.store.Invited(v.ctx, invitation)
	if err != nil {
		return err
	}
	form := v.r.PostForm
	l, err := s.store.Join(v.ctx, Joining{invitation, form.Get("version"), form.Get("passphrase"), form.Get("secret"), form.Get("code")})
	if l.Token != "" {
		v.editor = &l.Editor
		v.keepLogin(l)
	}
	switch {
	case err == nil:
		return v.redirect("/")
	case l.Editor.ID == "":
		return s.renderJoin(v, inv, form.Get("secret"), s.explain(err))
	}
	return err
}

func (s *Screens) renderJoin(v *visit, inv Person, secret string, p Problem) error {
	if len(secret) != SecretLength {
		return BadInput("The form was altered. Open the invitation again.")
	}
	picture, err := landing.QRCode("otpauth://totp/Lanternpost:" + inv.Name + "?issuer=Lanternpost&secret=" + url.QueryEscape(secret))
	if err != nil {
		return err
	}
	return s.render(v, "join", page{Title: "Set up your account", Problem: p, Data: struct {
		Name, Version, Secret, Passphrase string
		Picture                           template.URL
	}{inv.Name, inv.Version, secret, v.r.PostForm.Get("passphrase"), template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(picture))}})
}

type peoplePage struct {
	People
	Accounts []Person
	report
	// The form for an invitation, and the link that it has made.
	Name, Link string
	Admin      bool
}

func (s *Screens) peoplePage(v *visit) error {
	p := peoplePage{report: reportOf(v.r.Form)}
	if v.r.Form.Has("settled") {
		p.Done = "The account is settled: no change that was asked for earlier can still be made. This is how it stands."
	}
	return s.renderPeople(v, p, nil)
}

var accountChanges = []string{"remove", "promote", "demote", "settle", "cancel"}

func (s *Screens) peopleForm(v *visit) error {
	form := v.r.PostForm
	if i := slices.IndexFunc(accountChanges, form.Has); i >= 0 {
		return s.accountForm(v, accountChanges[i])
	}
	if !form.Has("stranded") {
		return s.inviteForm(v)
	}
	t, err := s.store.HandOver(v.ctx, HandOver{form.Get("stranded"), form.Get("heir")})
	if err != nil {
		return s.renderPeople(v, peoplePage{}, err)
	}
	return v.redirect("/people?" + t.fields("reassign").Encode())
}

func (s *Screens) accountForm(v *visit, do string) error {
	form := v.r.PostForm
	if err := s.store.ChangeAccount(v.ctx, AccountChange{do, form.Get(do), form.Get("version")}); err != nil {
		return s.renderPeople(v, peoplePage{}, err)
	}
	if do == "settle" {
		return v.redirect("/people?settled")
	}
	return v.redirect("/people")
}

// An invitation is pasted into a command, on a computer that has keys.
var invitationPath = regexp.MustCompile(`^/join/[\w-]+$`)

var errStrangeInvitation = Problem{http.StatusBadGateway, "What the desk gave is no invitation. Tell your operator."}

func (s *Screens) inviteForm(v *visit) error {
	p := peoplePage{Name: PlainName(v.r.PostForm.Get("name")), Admin: v.r.PostForm.Has("admin")}
	path, err := s.store.Invite(v.ctx, Invitation{Name: p.Name, Admin: p.Admin})
	if err == nil && !invitationPath.MatchString(path) {
		err = errStrangeInvitation
	}
	if err != nil {
		return s.renderPeople(v, p, err)
	}
	switch {
	case s.cfg.Program: // its own address is a secret, and of no use elsewhere
		p.Link = path
	case v.r.TLS == nil:
		p.Link = "http://" + v.r.Host + path
	default:
		p.Link = "https://" + v.r.Host + path
	}
	return s.renderPeople(v, p, nil)
}

func (s *Screens) renderPeople(v *visit, p peoplePage, cause error) (err error) {
	p.People, err = s.store.People(v.ctx)
	if err != nil {
		return cmp.Or(cause, err)
	}
	p.Accounts = p.Roster.Editors()
	shown := page{Title: "People", Data: p}
	if cause != nil {
		shown.Problem = s.explain(cause)
	}
	return s.render(v, "people", shown)
}
