package page

import (
	"context"
	"errors"
	"net/http"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

// An attempt to connect runs by itself, since it can outlast any request.
type attempt struct {
	began  time.Time
	cancel context.CancelFunc
	done   chan struct{}
}

// obstacle says what is holding up an attempt, if there is one and anything is.
func (s *Server) obstacle(a *attempt) source.Connection {
	if a == nil {
		return source.Connection{}
	}
	return s.client.Obstacle(time.Since(a.began))
}

// wait answers when the page for connecting would change. A browser with no
// script is sent back to that page, and guard.js goes back by itself.
func (s *Server) wait(w http.ResponseWriter, r *http.Request) {
	if a := s.now().Attempt; a != nil {
		s.awaitNews(r.Context(), a, r.FormValue("shown"))
	}
	if s.stopping.Load() {
		sayStopped(w)
	} else if !r.URL.Query().Has("script") {
		http.Redirect(w, r, s.root+"/", http.StatusSeeOther)
	}
}

// awaitNews returns when the attempt is over, or its obstacle is no longer the one with the title shown.
func (s *Server) awaitNews(ctx context.Context, a *attempt, shown string) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for s.obstacle(a).Title == shown {
		select {
		case <-a.done:
			return
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}

// attempt starts connect, unless an attempt is running.
func (s *Server) attempt(connect func(context.Context) error) {
	s.change(func(st *state) {
		if st.Attempt != nil {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		a := &attempt{time.Now(), cancel, make(chan struct{})}
		st.Attempt, st.Problem = a, ""
		go func() {
			defer close(a.done)
			defer cancel()
			err := connect(ctx)
			s.change(func(st *state) {
				if st.Attempt != a {
					return
				}
				if st.Attempt = nil; err == nil {
					st.Entrance, st.Noted = nil, false
				} else if ctx.Err() == nil {
					st.Problem = source.Explain(err)
				}
			})
		}()
	})
}

// entrancePage serves a page that only makes sense before there is a conversation.
func (s *Server) entrancePage(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if st := s.now(); s.client.Stored() || st.Attempt != nil || name == "check" && st.Entrance == nil {
			http.Redirect(w, r, s.root+"/", http.StatusSeeOther)
			return
		}
		s.show(w, name, nil)
	}
}

// blame marks a form's field as the cause of err, and keeps the codename that was typed.
func (s *Server) blame(r *http.Request, field string, err error) error {
	s.change(func(st *state) { st.Field, st.Typed = field, r.FormValue("codename") })
	return err
}

func (s *Server) readEntrance(r *http.Request) (e source.Entrance, err error) {
	typed := r.FormValue("address")
	e.Constant = r.FormValue("constant") != ""
	s.change(func(st *state) { st.Address, st.Constant = typed, e.Constant })
	if e.Address, err = wick.ParseAddress(typed); err != nil {
		return e, s.blame(r, "address", err)
	}
	return e, nil
}

func (s *Server) begin(r *http.Request) (string, error) {
	e, err := s.readEntrance(r)
	if err == nil {
		e.Codename = lanternpost.NewCodename()
		s.change(func(st *state) { st.Entrance, st.Noted = &e, false })
	}
	return "", err
}

func (s *Server) check(r *http.Request) (string, error) {
	e := s.now().Entrance
	if e == nil {
		return "", nil
	}
	if err := source.CheckNoted(e.Codename, r.FormValue("codename")); err != nil {
		return "check", s.blame(r, "codename", err)
	}
	s.change(func(st *state) { st.Noted = true })
	return s.retry(r)
}

func (s *Server) comeBack(r *http.Request) (string, error) {
	e, err := s.readEntrance(r)
	if err != nil {
		return "return", err
	}
	if e.Codename, err = lanternpost.ParseCodename(r.FormValue("codename")); err != nil {
		return "return", s.blame(r, "codename", err)
	}
	e.Return = true
	s.change(func(st *state) { st.Entrance, st.Noted = &e, true })
	return s.retry(r)
}

func (s *Server) retry(*http.Request) (string, error) {
	if st := s.now(); st.Noted && st.Entrance != nil {
		s.attempt(func(ctx context.Context) error { return s.client.Enter(ctx, *st.Entrance) })
	}
	return "", nil
}

func (s *Server) stop(*http.Request) (string, error) {
	if a := s.now().Attempt; a != nil {
		a.cancel()
		<-a.done
	}
	return "", nil
}

func (s *Server) restart(*http.Request) (string, error) {
	s.change(func(st *state) { st.Entrance, st.Noted = nil, false })
	return "", nil
}

func (s *Server) unlock(r *http.Request) (string, error) {
	codename, err := lanternpost.ParseCodename(r.FormValue("codename"))
	if err != nil {
		return "", s.blame(r, "codename", err)
	}
	if err = s.client.Unlock(r.Context(), codename); errors.Is(err, source.ErrCodename) {
		return "", s.blame(r, "codename", err)
	} else if err != nil {
		return "", s.blame(r, "", err)
	}
	return "", nil
}
