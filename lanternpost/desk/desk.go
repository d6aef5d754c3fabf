// Package desk is the editors' web application and HTTP API, over a newsroom
// node. docs/desk.md describes both.
//
// It keeps nothing of its own on disk: accounts, logins and the audit log are
// the cluster's shared entries, and the inbox is an index in memory that follows
// the cluster, so an editor can move between nodes in mid-sentence. It promises
// that nothing of a conversation is shown or changed without a login, that an
// action is in the audit log before it is taken, and that nothing from a source
// reaches a browser except as escaped text or as a download.
package desk

import (
	"context"
	"embed"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/look"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// patience is how long a request waits for the cluster: several failovers' worth.
	patience = 20 * time.Second
	// maxBody fits the longest message, escaped, and a bulk action's list.
	maxBody = 512 << 10
	// loiterLimit is how long a session may go without beginning a conversation. A
	// source's program does so at once, but its laptop may close just then.
	loiterLimit = 7 * 24 * time.Hour
	// sweepEvery is how often each node looks for what has expired.
	sweepEvery = 10 * time.Minute
)

//go:embed pages static
var files embed.FS

// Config is a desk's settings.
type Config struct {
	// Key signs invitations, and is the same on every node.
	Key Key
	// Keep is how long a conversation is kept after either side last added to it. Zero is for ever.
	Keep time.Duration
	Log  *slog.Logger
}

// A Desk is an [http.Handler]. It shows no conversations unless Run is running.
type Desk struct {
	cfg     Config
	room    *newsroom.Newsroom
	node    *intake.Node
	index   *index
	handler http.Handler
	now     func() time.Time

	logins    *rate.Limiter
	strangers *rate.Limiter
	hashing   chan struct{}
	readings  sync.Map // when each was last audited
}

// New returns the desk of a newsroom node.
func New(room *newsroom.Newsroom, cfg Config) *Desk {
	d := &Desk{
		cfg: cfg, room: room, node: room.Node(), index: newIndex(), now: time.Now,
		logins: rate.NewLimiter(loginsPerSecond, loginBurst), strangers: rate.NewLimiter(rate.Every(time.Minute), 1),
		hashing: make(chan struct{}, maxHashing),
	}
	static, _ := fs.Sub(files, "static") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /look.css", look.Handler())
	mux.Handle("GET /lantern.svg", look.Handler())
	mux.Handle("GET /desk.css", http.FileServerFS(static))
	mux.Handle("GET /desk.js", http.FileServerFS(static))
	route := func(who access, pattern string, fn func(*visit) error) { mux.Handle(pattern, d.serve(who, fn)) }

	route(anyone, "GET /healthz", d.health)
	route(anyone, "GET /login", d.loginPage)
	route(anyone, "POST /login", d.loginForm)
	route(anyone, "GET /join/{token}", d.joinPage)
	route(anyone, "POST /join/{token}", d.joinForm)
	route(editors, "POST /logout", d.logoutForm)
	route(editors, "GET /{$}", d.inboxPage)
	route(editors, "POST /bulk", d.bulkForm)
	route(editors, "GET /c/{id}", d.conversationPage)
	route(editors, "POST /c/{id}/send", d.sendForm)
	route(editors, "POST /c/{id}/file", d.fileForm)
	route(editors, "GET /c/{id}/documents/{position}", d.download)
	route(admins, "GET /people", d.peoplePage)
	route(admins, "POST /people", d.peopleForm)
	route(admins, "GET /audit", d.auditPage)

	route(anyone, "POST /api/login", d.apiLogin)
	route(editors, "POST /api/logout", d.apiLogout)
	route(editors, "GET /api/conversations", d.apiList)
	route(editors, "GET /api/conversations/{id}", d.apiConversation)
	route(editors, "PATCH /api/conversations/{id}", d.apiChange)
	route(editors, "DELETE /api/conversations/{id}", d.apiDelete)
	route(editors, "POST /api/conversations/{id}/messages", d.apiSend)
	route(editors, "GET /api/conversations/{id}/documents/{position}", d.download)
	route(admins, "GET /api/audit", d.apiAudit)

	route(anyone, "/", func(*visit) error { return errNoPage })
	d.handler = http.NewCrossOriginProtection().Handler(mux)
	return d
}

func (d *Desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self' data:; "+
		"connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Cache-Control", "no-store")
	if r.TLS != nil {
		h.Set("Strict-Transport-Security", "max-age=31536000")
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxBody)
	d.handler.ServeHTTP(w, r)
}

// Run keeps the inbox up to date and removes what has expired, until ctx ends.
func (d *Desk) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return d.room.Watch(ctx, d.index.setSummary) })
	g.Go(func() error { return d.room.WatchEntries(ctx, d.index.addEntry) })
	g.Go(func() error {
		for tick := time.Tick(sweepEvery); ; {
			select {
			case <-tick:
			case <-ctx.Done():
				return nil
			}
			if err := d.sweep(ctx); err != nil && ctx.Err() == nil {
				d.cfg.Log.Warn("could not remove all that has expired, and will try again", "err", err)
			}
		}
	})
	return g.Wait()
}

func (d *Desk) sweep(ctx context.Context) error {
	return errors.Join(d.room.Evict(ctx, d.now().Add(-loiterLimit)), d.expireConversations(ctx), d.expireLogins(ctx), d.expireAudit(ctx))
}

func (d *Desk) expireConversations(ctx context.Context) error {
	if d.cfg.Keep == 0 {
		return nil
	}
	idleSince := d.now().Add(-d.cfg.Keep)
	for r := range d.index.list(func(r *row) bool { return r.Active.Before(idleSince) }) {
		if err := d.room.Expire(ctx, r.ID, idleSince); errors.Is(err, newsroom.ErrNotFound) {
			continue // another node got there first
		} else if err != nil {
			return err
		}
		if _, err := d.room.Look(ctx, r.ID); errors.Is(err, newsroom.ErrNotFound) {
			if err := d.audit(ctx, event{Action: "expired", Conversations: []lanternpost.ID{r.ID}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Desk) health(v *visit) error {
	if _, err := d.node.Get(v.ctx, "health"); err != nil {
		return err
	}
	_, err := v.w.Write([]byte("ok\n"))
	return err
}

type access int

const (
	anyone access = iota
	editors
	admins
)

// A visit is one request, and who made it.
type visit struct {
	w      http.ResponseWriter
	r      *http.Request
	ctx    context.Context // ends after patience
	editor *account
}

func (v *visit) api() bool { return strings.HasPrefix(v.r.URL.Path, "/api/") }

// live reports that desk.js made the request, for a page that is already shown.
func (v *visit) live() bool { return v.r.Header.Get("Live") != "" }

func (v *visit) redirect(to string) error {
	http.Redirect(v.w, v.r, to, http.StatusSeeOther)
	return nil
}

func (d *Desk) serve(who access, fn func(*visit) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		v := &visit{w: w, r: r, ctx: ctx}
		var err error
		if !v.api() && r.ParseForm() != nil {
			err = problem{http.StatusBadRequest, "That was too much, or not readable. Go back, and send less at once."}
		}
		if err == nil && who != anyone {
			v.editor, err = d.identify(v)
		}
		if err == nil && who == admins && !v.editor.Admin {
			err = problem{http.StatusForbidden, "This is for administrators. Ask one of them."}
		}
		if err == nil {
			err = fn(v)
		}
		if err != nil {
			d.fail(v, err)
		}
	})
}

// A problem is an error in words for an editor, which say what to do next.
type problem struct {
	status int
	text   string
}

func (p problem) Error() string { return p.text }

func badInput(text string) problem { return problem{http.StatusBadRequest, text} }

var (
	errNoPage    = problem{http.StatusNotFound, "There is nothing at this address. It may have been deleted, or have expired."}
	errSignedOut = problem{http.StatusUnauthorized, "You are signed out. Sign in again in another tab, then retry."}
)

// explain turns any error into a problem.
func (d *Desk) explain(err error) problem {
	if p, ok := errors.AsType[problem](err); ok {
		return p
	}
	if errors.Is(err, newsroom.ErrNotFound) {
		return errNoPage
	}
	for _, known := range []error{lanternpost.ErrEmpty, lanternpost.ErrTooLong, lanternpost.ErrFull, newsroom.ErrLongName, newsroom.ErrManyLabels, newsroom.ErrDamaged} {
		if text := known.Error(); errors.Is(err, known) {
			return badInput(strings.ToUpper(text[:1]) + text[1:] + ".")
		}
	}
	if !errors.Is(err, context.Canceled) {
		d.cfg.Log.Warn("a request failed", "err", err)
	}
	return problem{http.StatusServiceUnavailable, "The newsroom's cluster did not answer. It is safe to try again; if this goes on, tell your operator."}
}
