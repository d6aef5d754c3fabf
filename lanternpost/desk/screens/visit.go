package screens

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.org/wick/internal/base/porch"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// access says who may use a route.
type access int

const (
	anyone   access = iota
	stoppers        // editors, for stopping a bulk reply, which cannot wait long for a desk
	editors
	admins
	operators // administrators, and whoever has the desk's key
)

// A visit is one request, and who made it.
type visit struct {
	w      http.ResponseWriter
	r      *http.Request
	cookie string // the name of the sign-in's
	// Both contexts have the caller. ctx ends after [Patience].
	ctx, unhurried context.Context
	editor         *Person
	// Part has the conversation and the entry that the path names, if it does.
	Part
}

// readPath fails if the path's conversation or position cannot be one.
func (v *visit) readPath() error {
	if id := v.r.PathValue("id"); id != "" && v.ID.UnmarshalText([]byte(id)) != nil {
		return ErrNoPage
	}
	position, err := strconv.ParseUint(cmp.Or(v.r.PathValue("position"), "0"), 10, 31)
	if err != nil {
		return ErrNoPage
	}
	v.Position = int(position)
	return nil
}

// readVersion holds the visit to the source, and the version of its conversation, that it names. The pages name a version in every form.
func (v *visit) readVersion() error {
	query := v.r.URL.Query()
	if text := query.Get("fingerprint"); text != "" && v.Fingerprint.UnmarshalText([]byte(text)) != nil {
		return ErrNoPage
	}
	text := cmp.Or(query.Get("version"), v.r.PostForm.Get("version")) // in that order, for clash.go
	if v.r.PathValue("id") == "" || text == "" {
		return nil
	}
	seen, err := filing.ParseSeen(text)
	if err != nil {
		return errNoVersion
	}
	v.Seen = seen
	return nil
}

// checkOwner refuses a request from a page that was shown to another editor, who has since left the browser.
func (v *visit) checkOwner() error {
	if owner := cmp.Or(v.r.PostForm.Get("as"), v.r.Header.Get("As")); owner != "" && v.editor != nil && owner != v.editor.ID {
		return errOtherEditor
	}
	return nil
}

func (v *visit) api() bool { return strings.HasPrefix(v.r.URL.Path, "/api/") }

// live reports that desk.js made the request, for a page that is already shown.
func (v *visit) live() bool { return v.r.Header.Get("Live") != "" }

// fromBrowser reports that a browser made the request. It may abandon a page unshown, and it fetches the images of a page that it has.
func (v *visit) fromBrowser() bool { return v.r.Header.Get("Sec-Fetch-Dest") != "" }

// conversationPath returns the address of the page of the visit's conversation, if it has one.
func (v *visit) conversationPath() string {
	if v.ID == (tipline.ID{}) {
		return ""
	}
	return v.link()
}

func (v *visit) redirect(to string) error {
	http.Redirect(v.w, v.r, to, http.StatusSeeOther)
	return nil
}

// finish answers a change to a conversation, unless that has failed. A browser goes back to it, at an anchor.
func (v *visit) finish(err error, anchor string) error {
	switch {
	case err != nil:
		return err
	case v.api() || v.live():
		v.w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return v.redirect(v.conversationPath() + anchor)
}

func (v *visit) json(status int, body any) error {
	v.w.Header().Set("Content-Type", "application/json")
	v.w.WriteHeader(status)
	json.NewEncoder(v.w).Encode(body) // it fails only if the client has gone
	return nil
}

func from(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// serve runs fn for those who may, and puts its error into words.
func (s *Screens) serve(who access, fn func(*visit) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := &visit{w: w, r: r, cookie: s.cfg.Cookie}
		v.unhurried = WithCaller(r.Context(), Caller{Token: v.token(), From: from(r), Operator: who == operators})
		ctx, cancel := context.WithTimeout(v.unhurried, Patience)
		defer cancel()
		v.ctx = ctx
		err := cmp.Or(s.greet(v, who), v.readPath())
		// The form is read even after a refusal, so that a draft can be given back.
		if !v.api() && v.r.ParseForm() != nil && err == nil {
			err = BadInput("That was too much, or not readable. Go back, and send less at once.")
		}
		if err == nil {
			err = v.checkOwner()
		}
		if err == nil {
			err = v.readVersion()
		}
		if err == nil {
			err = fn(v)
		}
		if err != nil {
			s.fail(v, err)
		}
	})
}

func (s *Screens) who(v *visit, who access) (*Person, error) {
	ask := s.store.Who
	if who == stoppers && s.cfg.Private != nil {
		ask = func(ctx context.Context) (Person, error) { return s.cfg.Private.Stopper(ctx, v.r.PathValue("reply")) }
	}
	editor, err := ask(v.ctx)
	if err != nil {
		return nil, err
	}
	return &editor, nil
}

// greet finds out who made the request, and sets what they may send.
func (s *Screens) greet(v *visit, who access) (err error) {
	if who != anyone {
		v.editor, err = s.who(v, who)
	}
	if v.editor == nil && s.cfg.Program { // its port is no stranger's, and a form that is refused must come back whole
		v.r.Body = http.MaxBytesReader(v.w, v.r.Body, maxBody)
		return err
	}
	if v.editor == nil {
		v.r.Body = http.MaxBytesReader(v.w, v.r.Body, StrangersBody)
		return err
	}
	porch.LetIn(v.r)
	limit := int64(maxBody)
	switch {
	case strings.HasSuffix(v.r.Pattern, "/batch"):
		limit = maxBatchBody
	case strings.Contains(v.r.Pattern, "/keys"):
		limit = maxKeysBody
	case strings.HasSuffix(v.r.Pattern, "/files"):
		limit = maxFileBody
		http.NewResponseController(v.w).SetReadDeadline(time.Now().Add(FileTime))
	}
	v.r.Body = http.MaxBytesReader(v.w, v.r.Body, limit)
	http.NewResponseController(v.w).SetWriteDeadline(time.Time{}) // a download takes as long as it takes
	if who >= admins && !v.editor.Admin {
		return ErrNotAdmin
	}
	return nil
}

var (
	errNoVersion   = BadInput("Nothing was done. Give the conversation's version as it was listed or read.")
	errOtherEditor = Problem{http.StatusPreconditionFailed, "Nothing was done: that page was another editor's."}
)

func (s *Screens) explain(err error) Problem { return Explain(err, s.cfg.Log) }

// fail tells the editor what went wrong, in the form that the request wants.
func (s *Screens) fail(v *visit, err error) {
	p := s.explain(err)
	if p == ErrSignedOut && v.r.URL.Path == "/logout" { // it has run out, or only another cell knows it
		v.clearBrowser()
	}
	if after := RetryAfter(p); after > 0 {
		v.w.Header().Set("Retry-After", fmt.Sprint(after.Seconds()))
	}
	switch {
	case v.api():
		if p == ErrSignedOut {
			p.Text = "Get a token from POST /api/login, and send it as \"Authorization: Bearer TOKEN\"."
		}
		v.json(p.Status, map[string]string{"error": p.Text})
	case v.live():
		http.Error(v.w, p.Text, p.Status)
	case p == ErrSignedOut && v.r.Method == http.MethodGet && v.r.URL.Path == "/":
		v.redirect("/login")
	case p == ErrSignedOut && v.r.Method == http.MethodGet:
		v.redirect("/login?next=" + url.QueryEscape(cmp.Or(v.conversationPath(), v.r.URL.Path)))
	case p == errOtherEditor:
		s.render(v, "problem", page{Title: "That did not work", Problem: p, Data: url.Values{}})
	case Untold(p):
		s.render(v, "problem", page{Title: "That is not done everywhere", Problem: p, Data: url.Values{}})
	default:
		// What the editor wrote comes back in a form that can be sent again.
		shown := page{Title: "That did not work", Problem: p, Data: v.r.PostForm}
		if p != ErrNoPage {
			shown.Back = v.conversationPath()
		}
		s.render(v, "problem", shown)
	}
}
