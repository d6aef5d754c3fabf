package editor

// Whoever reaches the program's port with a sign-in can read in the clear, and a hostile desk has every sign-in. So the
// port also wants a secret, which is new at each start. For the pages it is in the host's name, since a browser gives
// a host's cookie to every port of that host.

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/netio"
	"example.org/wick/lanternpost/desk/screens"
)

// A Server is a program's pages and API, on this computer's loopback.
type Server struct {
	program  *Program
	listener net.Listener
	secret   string
}

// Listen opens a port. Zero picks a free one.
func (p *Program) Listen(port uint16) (*Server, error) {
	listener, err := netio.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, fmt.Errorf("%w: choose another port, or leave --port out", err)
	}
	return &Server{p, listener, strings.ToLower(rand.Text())}, nil
}

func (s *Server) host() string { return s.secret + ".localhost" }

// Pages is the address of the inbox.
func (s *Server) Pages() string {
	return fmt.Sprintf("http://%s:%d/", s.host(), s.listener.Addr().(*net.TCPAddr).Port)
}

// API is what a script puts in the place of a desk's address.
func (s *Server) API() string { return fmt.Sprintf("http://%s/%s", s.listener.Addr(), s.secret) }

// Serve answers, and runs the program, until ctx ends or either fails.
func (s *Server) Serve(ctx context.Context) error {
	g, running := errgroup.WithContext(ctx)
	server := &http.Server{Handler: s.handler(), ReadHeaderTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return running }}
	g.Go(func() error { return s.program.Run(running) })
	g.Go(func() error {
		if err := server.Serve(s.listener); err != http.ErrServerClosed {
			return err
		}
		return nil
	})
	<-running.Done()
	server.Close()
	return g.Wait()
}

func (s *Server) handler() http.Handler {
	p := s.program
	pages := screens.New(p, screens.Options{Program: true, Private: p, Cookie: "lanternpost-editor", Hosts: []string{s.host()}, Log: p.cfg.Log})
	p.routeKeys(pages)
	pages.Handle("GET /readyz", http.HandlerFunc(p.sayReady))
	pages.Handle("GET /healthz", http.HandlerFunc(p.sayReady))
	api := http.NewServeMux()
	for _, pattern := range []string{"/api/", "/readyz", "/healthz"} {
		api.Handle(pattern, pages)
	}
	scripts := http.StripPrefix("/"+s.secret, api)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case beginsWith(r.Host, s.host()):
			pages.ServeHTTP(w, r)
		case beginsWith(r.URL.Path, "/"+s.secret+"/"):
			scripts.ServeHTTP(w, r)
		default:
			http.Error(w, "This address is incomplete or out of date. Use the one that lanternpost-editor printed when it started.", http.StatusMisdirectedRequest)
		}
	})
}

func beginsWith(text, secret string) bool {
	return subtle.ConstantTimeCompare([]byte(text[:min(len(text), len(secret))]), []byte(secret)) == 1
}

// checkReady fails unless the program can read and write, and has caught up.
func (p *Program) checkReady(k *keyring) error {
	if err := k.checkReader(p.me.Identity()); err != nil {
		return err
	}
	current, _ := p.backlog.standing()
	switch {
	case !k.InDate():
		return errExpired
	case !k.current:
		return errNoPersonnel
	case k.lacksKey(p.me.Identity()):
		return errNoTeamKey
	case !current:
		return errCatchingUp
	}
	return nil
}

func (p *Program) sayReady(w http.ResponseWriter, r *http.Request) {
	p.Who(r.Context()) // a sign-in is not needed here, but lets the program begin
	if err := p.checkReady(p.keyring.Load()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
