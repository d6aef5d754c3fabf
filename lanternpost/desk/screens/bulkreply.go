package screens

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

var (
	errNotPrivate   = Problem{http.StatusConflict, "Only lanternpost-editor does that, in a newsroom that seals its messages."}
	errNoRecipients = BadInput("Choose from 1 to 2,000 conversations.")
)

// privately refuses at a desk what only the editors' program does.
func (s *Screens) privately(fn func(*visit) error) func(*visit) error {
	if s.cfg.Private == nil {
		return func(*visit) error { return errNotPrivate }
	}
	return fn
}

// Row returns as much of the recipient's as gives its nickname and its link.
func (r Recipient) Row() *Row {
	row := new(Row)
	row.ID = r.ID
	row.Fingerprint = r.Fingerprint
	return row
}

// Field returns the recipient as it is in a form.
func (r Recipient) Field() string {
	return r.ID.String() + "." + r.Fingerprint.String() + "." + r.Seen.String()
}

func parseRecipient(field string) (r Recipient, err error) {
	id, rest, _ := strings.Cut(field, ".")
	fingerprint, seen, _ := strings.Cut(rest, ".")
	r.Seen, _ = filing.ParseSeen(seen) // it was not known
	if r.ID.UnmarshalText([]byte(id)) != nil || r.Fingerprint.UnmarshalText([]byte(fingerprint)) != nil {
		return r, ErrNoPage
	}
	return r, nil
}

const whyChanged = "Its source or an editor has done something there since it was shown. Look at it again."

// vet says why each of some chosen conversations gets no copy, if it does not. That holds them to what their editor was shown.
func (s *Screens) vet(v *visit, chosen []Recipient) ([]Recipient, error) {
	var ids []tipline.ID
	for _, r := range chosen {
		ids = append(ids, r.ID)
	}
	vetted, err := s.cfg.Private.Vet(v.ctx, ids)
	for i := range vetted {
		now := &vetted[i]
		shown := chosen[i]
		if now.Why == "" && !shown.Seen.IsZero() && now.Seen.IsAfter(shown.Seen) {
			now.Why = whyChanged
		}
		now.Fingerprint = cmp.Or(shown.Fingerprint, now.Fingerprint)
	}
	return vetted, err
}

// byReason groups the recipients that get no copy.
func byReason(recipients []Recipient) map[string][]Recipient {
	groups := map[string][]Recipient{}
	for _, r := range recipients {
		switch {
		case r.Perhaps:
			r.Why += " A copy may have gone before that: look in the conversation."
			fallthrough
		case r.Why != "":
			groups[r.Why] = append(groups[r.Why], r)
		}
	}
	return groups
}

// bulkReplyPage shows whom a selection would reach, and asks for the text.
func (s *Screens) bulkReplyPage(v *visit, q Query, chosen selection) error {
	if s.cfg.Private == nil {
		return errNotPrivate
	}
	var picked []Recipient
	for _, p := range chosen.Picks {
		picked = append(picked, Recipient{ID: p.ID, Seen: p.Seen})
	}
	vetted, err := s.vet(v, picked)
	if err != nil {
		return err
	}
	to := slices.DeleteFunc(slices.Clone(vetted), func(r Recipient) bool { return r.Why != "" })
	return s.render(v, "bulk-reply", page{Title: "Reply to many", Data: struct {
		To, Vetted      []Recipient
		Unticked        int
		Partial         bool
		MessageID, Back string
	}{to, vetted, chosen.Spared[sparedUnticked], chosen.Partial, rand.Text(), q.URL(q.After)}})
}

func (s *Screens) bulkReplyForm(v *visit) error {
	form := v.r.PostForm
	to := make([]Recipient, len(form["to"]))
	for i, field := range form["to"] {
		r, err := parseRecipient(field)
		if err != nil {
			return err
		}
		to[i] = r
	}
	text := string(v.typed("text"))
	if err := checkBulkReply(form.Get("id"), text, len(to)); err != nil {
		return err
	}
	to, err := s.vet(v, to)
	if err != nil {
		return err
	}
	begun, err := s.cfg.Private.BeginBulkReply(form.Get("id")+" "+text, text, to) // a form that was edited is another reply
	if err != nil {
		return err
	}
	return v.redirect("/replies/" + begun.ID)
}

func checkBulkReply(id, text string, recipients int) error {
	switch {
	case id == "":
		return ErrNoID
	case recipients == 0 || recipients > MaxBulk:
		return errNoRecipients
	}
	return checkText([]byte(text))
}

type bulkReplyJSON struct {
	ID, Text      string
	Conversations []tipline.ID
}

func (s *Screens) apiBulkReply(v *visit, b bulkReplyJSON) error {
	if err := checkBulkReply(b.ID, b.Text, len(b.Conversations)); err != nil {
		return err
	}
	to, err := s.cfg.Private.Vet(v.ctx, b.Conversations)
	if err != nil {
		return err
	}
	begun, err := s.cfg.Private.BeginBulkReply(b.ID, b.Text, to)
	if err != nil {
		return err
	}
	return v.json(http.StatusAccepted, begun)
}

// bulkReport shows how far a bulk reply has got.
func (s *Screens) bulkReport(v *visit) error {
	for _, b := range s.cfg.Private.BulkReplies() {
		switch {
		case b.ID != v.r.PathValue("reply"):
		case v.api():
			return v.json(http.StatusOK, b)
		default:
			return s.render(v, "bulk-report", page{Title: "Reply to many", Data: b})
		}
	}
	return ErrNoPage
}

func (s *Screens) closeBulkReply(v *visit) error {
	if err := s.cfg.Private.CloseBulkReply(v.r.PathValue("reply")); err != nil {
		return err
	}
	switch {
	case v.api():
		return s.bulkReport(v)
	case v.r.PostForm.Has("stop"):
		return v.redirect(v.r.URL.Path)
	}
	return v.redirect("/")
}
