package screens

import (
	"net/url"
	"strings"
	"unicode/utf8"
)

// maxSavedName fits a button.
const maxSavedName = 40

type savedPage struct {
	// Refused is a form that is to be mended, and Was the name of the reply that it replaces.
	Refused SavedReply
	Was     string
}

func (s *Screens) savedPage(v *visit) error {
	return s.render(v, "saved", page{Title: "Saved replies", Data: savedPage{}})
}

func (s *Screens) savedForm(v *visit) (err error) {
	form := v.r.PostForm
	var reply SavedReply
	if !form.Has("delete") {
		reply = savedReplyIn(form)
		err = reply.check()
	}
	if err == nil {
		err = s.cfg.Private.SaveReply(form.Get("was"), reply)
	}
	if err != nil {
		return s.render(v, "saved", page{Title: "Saved replies", Problem: s.explain(err), Data: savedPage{reply, form.Get("was")}})
	}
	return v.redirect("/saved")
}

func savedReplyIn(form url.Values) SavedReply {
	return SavedReply{Name: strings.Join(strings.Fields(form.Get("name")), " "), Text: typedIn(form, "words")}
}

func (r SavedReply) check() error {
	if r.Name == "" || !utf8.ValidString(r.Name) || utf8.RuneCountInString(r.Name) > maxSavedName {
		return BadInput("Give it a name of up to 40 characters.")
	}
	return checkText([]byte(r.Text))
}
