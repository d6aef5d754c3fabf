// Package page is the source's program as a web page on the source's own loopback.
//
// It promises that the page works without JavaScript, loads nothing from
// anywhere else, and cannot be driven by another site or another local user.
// Everything is served below a random path, which is new at each start and is
// shown only on the source's own terminal. It is not a cookie, because a
// browser would hand that to any other user's server on the same computer.
//
// Another user may take the port once the program has stopped. So every answer carries
// a second secret, the proof, without which guard.js neither believes nor sends
// anything; and for tabs with no script, the last answers say that it has stopped.
//
//	server.go        the routes, and what guards them
//	entrance.go      from the first page to an open conversation
//	conversation.go  messages, documents and the live thread
package page

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/lanternpost/look"
	"example.org/wick/lanternpost/source"
)

//go:embed *.html page.css guard.js live.js
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"size":          look.Size,
	"words":         func(s any) []string { return strings.Fields(fmt.Sprint(s)) },
	"promise":       func() string { return source.Promise },
	"watched":       func() string { return source.Watched },
	"limits":        func() string { return source.Limits },
	"caution":       func() string { return source.Caution },
	"keepOriginal":  func() string { return source.KeepOriginal },
	"constantGives": func() string { return source.ConstantGives },
	"constantCosts": func() string { return source.ConstantCosts },
}).ParseFS(files, "*.html"))

// maxForm bounds a form without a document. It is far above the longest
// message, so that one which is too long can be handed back to be shortened.
const maxForm = 4 << 20

// farewell is how long the port is kept after the end, to tell open tabs. A frame with no
// script asks again after a second, and a request that is waiting looks up as often.
const farewell = 2500 * time.Millisecond

// A Server is the page. It serves one person, so what that person is in the
// middle of is kept here, and a reload or a second tab finds it again.
type Server struct {
	client   *source.Client
	listener net.Listener
	root     string      // the secret path, with no slash at its end
	proof    string      // by which a tab knows this Server's answers from an impostor's
	stopping atomic.Bool // every request is now told that the program has stopped

	mu    sync.Mutex
	state state
}

// state is everything typed or chosen that the client does not have yet.
type state struct {
	Address  string
	Constant bool
	Entrance *source.Entrance // once the address, and any old codename, have been accepted
	Noted    bool             // the source has typed the codename
	Attempt  *attempt         // to connect, while it runs

	Draft    string
	Document *source.Document

	// These are shown once, by the next page.
	Notice, Problem string
	Field           string // the field that the problem is about
	Typed           string // what was in it
}

// Listen opens the page's port on the loopback; zero picks a free one. The
// newsroom's address may be empty, and is then asked for.
func Listen(client *source.Client, port uint16, address string) (*Server, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, fmt.Errorf("port %d is not free: choose another, or leave --port out", port)
	}
	root := "/" + strings.ToLower(rand.Text())
	return &Server{client: client, listener: listener, root: root, proof: rand.Text(), state: state{Address: address}}, nil
}

// URL is the page's address. Whoever has it can use the page.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() + s.root + "/" }

// Serve runs until ctx ends. It then tells any open tab, and locks the client.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{Handler: s.handler(), ReadHeaderTimeout: 10 * time.Second}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(s.listener) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}

	s.stopping.Store(true)
	time.Sleep(farewell)
	server.Close()
	s.forget()
	s.client.Lock()
	return err
}

// sayStopped answers with a page that asks for nothing more, not even a stylesheet.
func sayStopped(w http.ResponseWriter) {
	w.Header().Del(proofHeader)
	http.Error(w, "Lanternpost has stopped. Close this tab.\n"+
		"Do not reload it, or send anything from it: another program may answer.", http.StatusGone)
}

// proofHeader is also named in guard.js.
const proofHeader = "Lanternpost-Proof"

func (s *Server) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /look.css", look.Handler())
	mux.Handle("GET /lantern.svg", look.Handler())
	mux.Handle("GET /page.css", http.FileServerFS(files))
	mux.Handle("GET /guard.js", http.FileServerFS(files))
	mux.Handle("GET /live.js", http.FileServerFS(files))
	mux.HandleFunc("GET /{$}", s.home)
	mux.HandleFunc("GET /return", s.entrancePage("return"))
	mux.HandleFunc("GET /check", s.entrancePage("check"))
	mux.HandleFunc("GET /wait", s.wait)
	mux.HandleFunc("GET /thread", s.thread)
	mux.HandleFunc("POST /send", s.action(s.send))
	for path, do := range map[string]func(*http.Request) (string, error){
		"begin": s.begin, "check": s.check, "return": s.comeBack, "unlock": s.unlock,
		"retry": s.retry, "stop": s.stop, "restart": s.restart,
		"document": s.sendDocument, "discard": s.discard, "resend": s.resend,
		"pacing": s.pacing, "reconnect": s.reconnect, "lock": s.lock, "erase": s.erase,
	} {
		mux.Handle("POST /"+path, http.MaxBytesHandler(s.action(do), maxForm))
	}
	return s.guard(http.NewCrossOriginProtection().Handler(http.StripPrefix(s.root, mux)))
}

func (s *Server) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range map[string]string{
			"Content-Security-Policy": "default-src 'none'; style-src 'self'; img-src 'self'; script-src 'self'; connect-src 'self'; " +
				"frame-src 'self'; frame-ancestors 'self'; form-action 'self'; base-uri 'none'",
			"Cache-Control":                "no-store",
			"Referrer-Policy":              "same-origin",
			"X-Content-Type-Options":       "nosniff",
			"Cross-Origin-Opener-Policy":   "same-origin",
			"Cross-Origin-Resource-Policy": "same-origin",
		} {
			w.Header().Set(name, value)
		}
		// The host is checked against a site that points its own name at the loopback.
		root := s.root + "/"
		given := r.URL.Path[:min(len(r.URL.Path), len(root))]
		if r.Host != s.listener.Addr().String() || subtle.ConstantTimeCompare([]byte(given), []byte(root)) != 1 {
			http.Error(w, "This address is incomplete or out of date. Open the one that your terminal shows.", http.StatusNotFound)
			return
		}
		if s.stopping.Load() {
			sayStopped(w)
			return
		}
		w.Header().Set(proofHeader, s.proof)
		next.ServeHTTP(w, r)
	})
}

// action runs a form's handler, which names the page to show next. An error
// is shown there, so that reloading a page never repeats anything.
func (s *Server) action(do func(*http.Request) (next string, err error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		next, err := do(r)
		// A button pressed twice cancels its first request, which is no problem of the source's.
		if err != nil && !errors.Is(err, context.Canceled) {
			s.change(func(st *state) { st.Problem = source.Explain(err) })
		}
		if r.Header.Get("Sec-Fetch-Dest") == "iframe" {
			next = "thread"
		}
		http.Redirect(w, r, s.root+"/"+next, http.StatusSeeOther)
	}
}

func (s *Server) change(fn func(*state)) state {
	s.mu.Lock()
	defer s.mu.Unlock()
	fn(&s.state)
	return s.state
}

func (s *Server) now() state { return s.change(func(*state) {}) }

// forget drops all that was typed or chosen, and stops any attempt to connect.
func (s *Server) forget() {
	var old state
	s.change(func(st *state) { old, *st = *st, state{} })
	if old.Attempt != nil {
		old.Attempt.cancel()
	}
	if old.Document != nil {
		old.Document.Close()
	}
}

// content is what a template is given.
type content struct {
	state
	View     *source.View
	Version  string            // of the View
	Stored   bool              // the folder holds a conversation
	Obstacle source.Connection // to the Attempt
	Proof    string            // for guard.js
	Nonce    string            // new for each form, so that pressing Send twice sends once
}

// show renders a whole page, which uses up any notice or problem.
func (s *Server) show(w http.ResponseWriter, name string, view *source.View) {
	c := content{View: view, Stored: s.client.Stored(), Proof: s.proof, Nonce: rand.Text()}
	s.change(func(st *state) {
		c.state = *st
		st.Notice, st.Problem, st.Field, st.Typed = "", "", "", ""
	})
	c.Obstacle = s.obstacle(c.Attempt)
	render(w, name, c)
}

func render(w http.ResponseWriter, name string, c content) {
	var page bytes.Buffer
	if err := templates.ExecuteTemplate(&page, name, c); err != nil {
		http.Error(w, "This page could not be made. Reload it to try again.", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	page.WriteTo(w)
}

// home shows whichever page the source has got to.
func (s *Server) home(w http.ResponseWriter, r *http.Request) {
	st := s.now()
	switch {
	case st.Attempt != nil:
		s.show(w, "connecting", nil)
	case s.client.Unlocked() && st.Document != nil:
		s.show(w, "review", nil)
	case s.client.Unlocked():
		view, err := s.client.View(r.Context())
		if err != nil {
			s.change(func(st *state) { st.Problem = source.Explain(err) })
			view = &source.View{}
		}
		s.show(w, "conversation", view)
	case s.client.Stored():
		s.show(w, "unlock", nil)
	case st.Entrance == nil:
		s.show(w, "welcome", nil)
	case st.Entrance.Return:
		s.show(w, "return", nil)
	case st.Noted:
		s.show(w, "retry", nil)
	default:
		s.show(w, "codename", nil)
	}
}
