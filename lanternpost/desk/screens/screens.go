// Package screens is the editors' pages and the documented API, over a [Store]. A desk serves them over itself,
// and the editors' program over what it has opened. docs/desk.md describes both.
//
// It promises that nothing from a source, or from the store, reaches a browser except as escaped text or as a download.
//
//	store*.go, problem.go            what it asks of a store
//	screens.go, visit.go, render.go  the routes, and what every request goes through
//	login.go, people.go, audit.go    accounts, and the audit log
//	inbox.go, views.go, labels.go    lists of conversations
//	action.go, tally.go              acting on many at once
//	bulkreply.go, saved.go           one reply to many, and saved replies
//	conversation.go, clash.go        reading, answering and filing one
//	document.go, export.go           what leaves as a file
//	attach.go                        a file for a source
//	marks.go                         what a pasted text could give away
//	api.go                           the same, as JSON
package screens

import (
	"cmp"
	"embed"
	"html/template"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/wick/lanternpost/theme"
)

//go:embed pages static
var files embed.FS

// Options are the screens' settings.
type Options struct {
	// Program says that the store is the editors' program, which seals and opens, and has a page at /keys.
	Program bool
	// Private is what that program keeps for its editor.
	Private Private
	// Cookie names the one that holds a sign-in. The default is a desk's.
	Cookie string
	// Hosts are the names that editors reach the screens by. They also answer to localhost and to bare addresses.
	Hosts []string
	// Log is told of requests that fail. If it is nil, slog's default is used.
	Log *slog.Logger
}

// Screens is an [http.Handler].
type Screens struct {
	store   Store
	cfg     Options
	mux     *http.ServeMux
	handler http.Handler
	turns   sync.Map            // see inTurn
	reviews sync.Map            // by editor's ID: the *review that waits for their decision
	memory  *semaphore.Weighted // for the bytes of files
}

// New returns the screens of a store.
func New(store Store, cfg Options) *Screens {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	cfg.Cookie = cmp.Or(cfg.Cookie, "lanternpost-desk")
	static, _ := fs.Sub(files, "static") // the name is valid
	mux := http.NewServeMux()
	s := &Screens{store: store, cfg: cfg, mux: mux, memory: semaphore.NewWeighted(filesMemory)}
	mux.Handle("GET /look.css", http.FileServerFS(theme.Files))
	mux.Handle("GET /lantern.svg", http.FileServerFS(theme.Files))
	for _, name := range []string{"desk.css", "desk.js", "attach.js", "keys.js", "outbox.js"} {
		mux.Handle("GET /"+name, http.FileServerFS(static))
	}
	route := func(who access, pattern string, fn func(*visit) error) { mux.Handle(pattern, s.serve(who, fn)) }

	route(anyone, "GET /login", s.loginPage)
	route(anyone, "POST /login", s.loginForm)
	route(anyone, "GET /join/{token}", s.joinPage)
	route(anyone, "POST /join/{token}", s.joinForm)
	route(editors, "POST /logout", s.logoutForm)
	route(editors, "GET /{$}", s.inboxPage)
	route(editors, "GET /news", s.news)
	route(editors, "POST /acknowledge", s.privately(s.acknowledge))
	route(editors, "GET /next", s.nextUnread)
	route(editors, "GET /matches", s.matches)
	route(editors, "GET /saved", s.privately(s.savedPage))
	route(editors, "POST /saved", s.privately(s.savedForm))
	route(editors, "POST /replies", s.privately(s.bulkReplyForm))
	route(editors, "GET /replies/{reply}", s.privately(s.bulkReport))
	route(stoppers, "POST /replies/{reply}", s.privately(s.closeBulkReply))
	route(editors, "POST /bulk", s.inTurn(s.bulkForm))
	route(editors, "GET /c/{id}", s.conversationPage)
	route(editors, "GET /c/{id}/shown", s.takeReceipt)
	route(editors, "POST /c/{id}/send", s.replyForm)
	route(editors, "POST /c/{id}/note", s.noteForm)
	route(editors, "POST /c/{id}/files", s.reviewForm)
	route(editors, "GET /c/{id}/attach", s.reviewPage)
	route(editors, "POST /c/{id}/attach", s.attachForm)
	route(editors, "POST /c/{id}/file", s.fileForm)
	route(editors, "POST /c/{id}/restrict", s.restrictForm)
	route(editors, "POST /c/{id}/answering", s.answering)
	route(editors, "GET /c/{id}/documents/{position}", s.download)
	route(editors, "GET /c/{id}/export", s.export)
	route(admins, "GET /c/{id}/documents/{position}/delete", s.deleteDocumentPage)
	route(admins, "POST /c/{id}/documents/{position}/delete", s.inTurn(s.deleteDocument))
	route(admins, "GET /people", s.peoplePage)
	route(admins, "POST /people", s.peopleForm)
	route(admins, "GET /audit", s.auditPage)

	route(anyone, "POST /api/login", withBody(s.apiLogin))
	route(editors, "POST /api/logout", s.apiLogout)
	route(editors, "GET /api/conversations", s.apiList)
	route(editors, "GET /api/conversations/{id}", s.apiConversation)
	route(editors, "PATCH /api/conversations/{id}", withBody(s.apiChange))
	route(admins, "DELETE /api/conversations/{id}", s.inTurn(s.apiDelete))
	route(editors, "POST /api/conversations/{id}/messages", withBody(s.apiSend))
	route(editors, "POST /api/conversations/{id}/batch", withBody(s.apiSendBatch))
	route(editors, "POST /api/conversations/{id}/files", s.apiAttach)
	route(editors, "POST /api/conversations/{id}/answering", s.answering)
	route(editors, "GET /api/conversations/{id}/documents/{position}", s.download)
	route(admins, "DELETE /api/conversations/{id}/documents/{position}", s.inTurn(s.deleteDocument))
	route(editors, "GET /api/conversations/{id}/export", s.export)
	route(editors, "POST /api/replies", s.privately(withBody(s.apiBulkReply)))
	route(editors, "GET /api/replies/{reply}", s.privately(s.bulkReport))
	route(stoppers, "DELETE /api/replies/{reply}", s.privately(s.closeBulkReply))
	route(admins, "GET /api/audit", s.apiAudit)
	route(operators, "POST /api/survey", withBody(s.apiSurvey))
	route(operators, "POST /api/purge", withBody(s.apiPurge))
	route(operators, "POST /api/purge/2", withBody(s.apiPurge)) // which no desk has that purges by an earlier rule

	route(anyone, "/", func(*visit) error { return ErrNoPage })
	s.handler = http.NewCrossOriginProtection().Handler(mux)
	return s
}

// Handle adds a route, which has the guards of all others but must check who calls. Its request's context has the [Caller] of a bearer token.
func (s *Screens) Handle(pattern string, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), Caller{Token: bearer(r), From: from(r)})))
	})
}

// A Screen answers an editor who has signed in. Its request's context has the [Caller], and no time limit. It returns a
// page's title and content, with any error to show above that. With no title it has answered by itself, or has only the error.
type Screen func(w http.ResponseWriter, r *http.Request, who Person) (title string, content template.HTML, err error)

// Route adds a page, or under /api/ a call.
func (s *Screens) Route(pattern string, screen Screen) {
	s.mux.Handle(pattern, s.serve(editors, func(v *visit) error {
		title, content, err := screen(v.w, v.r.WithContext(v.unhurried), *v.editor)
		if title == "" {
			return err
		}
		shown := page{Title: title, Data: content}
		if err != nil {
			shown.Problem = s.explain(err)
		}
		return s.render(v, "added", shown)
	}))
}

func (s *Screens) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(strangersTime))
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
	if !s.goesBy(r.Host) {
		http.Error(w, wrongHost, http.StatusMisdirectedRequest)
		return
	}
	s.handler.ServeHTTP(w, r)
}
