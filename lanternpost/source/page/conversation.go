package page

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.org/wick/lanternpost/source"
)

const (
	// maxWait ends a wait for news before a browser would give up on it.
	maxWait = 50 * time.Second
	// minWait spaces out the updates of an upload, whose progress changes with every packet.
	minWait = 300 * time.Millisecond
)

func digest(parts ...any) string {
	sum := sha256.Sum256(fmt.Append(nil, parts...))
	return fmt.Sprintf("%x", sum[:12])
}

// thread is the part of the conversation that changes by itself. Asked for
// what comes after a version, it waits until there is something. The script
// calls it in a loop; with no script it is a frame that refreshes to its own
// successor, which leaves the message being typed outside it undisturbed.
func (s *Server) thread(w http.ResponseWriter, r *http.Request) {
	for began := time.Now(); r.Context().Err() == nil; time.Sleep(minWait) {
		view, err := s.client.View(r.Context())
		if s.stopping.Load() {
			sayStopped(w)
			return
		}
		if err != nil {
			render(w, "gone", content{})
			return
		}
		// The frame's Reconnect stays in the frame, so it is told here how that goes.
		if st := s.now(); st.Attempt != nil {
			view.Connection = source.Connection{Tone: source.Waiting, Title: "Reconnecting"}
			if obstacle := s.obstacle(st.Attempt); obstacle.Title != "" {
				view.Connection = obstacle
			}
		} else if view.Connection.Over && st.Problem != "" {
			view.Connection.Advice = st.Problem
		}
		version := digest(view.Connection, view.Items)
		if version != r.FormValue("after") || time.Since(began) > maxWait {
			render(w, "thread", content{View: view, Version: version})
			return
		}
		select {
		case <-view.Changed:
		case <-time.After(time.Second):
		}
	}
}

// keepDraft saves the message in the form, whichever of its buttons was pressed.
func (s *Server) keepDraft(r *http.Request) {
	if text := r.PostFormValue("text"); r.PostForm.Has("text") {
		s.change(func(st *state) { st.Draft = text })
	}
}

var errCutShort = errors.New("the browser did not hand over all of that: try again")

// send takes the message form. A message that comes with a document waits for
// the source's word on that document, since it may well speak of it.
func (s *Server) send(r *http.Request) (string, error) {
	// The parts are streamed, because net/http would spill a file to disk unencrypted.
	parts, err := r.MultipartReader()
	if err != nil {
		return "", errCutShort
	}
	defer io.Copy(io.Discard, r.Body) // or the browser would show a broken connection, and not the reason
	var nonce, text string
	for {
		part, err := parts.NextPart()
		if err == io.EOF {
			return "", s.sendDraft(r, nonce, text)
		} else if err != nil {
			return "", errCutShort
		}
		if part.FileName() != "" {
			return "", s.stage(part.FileName(), part)
		}
		value, err := io.ReadAll(io.LimitReader(part, maxForm))
		switch {
		case err != nil:
			return "", errCutShort
		case part.FormName() == "nonce":
			nonce = string(value)
		case part.FormName() == "text":
			text = string(value)
			s.change(func(st *state) { st.Draft = text })
		}
	}
}

func (s *Server) stage(name string, content io.Reader) error {
	if !s.client.Unlocked() {
		return source.ErrLocked
	}
	document, err := s.client.Stage(name, content)
	if err == nil {
		s.hold(document)
	}
	return err
}

// hold makes d the document that awaits the source's word.
func (s *Server) hold(d *source.Document) {
	s.change(func(st *state) { d, st.Document = st.Document, d })
	if d != nil {
		d.Close()
	}
}

func (s *Server) sendDraft(r *http.Request, nonce, draft string) error {
	text := strings.TrimSpace(strings.ReplaceAll(draft, "\r\n", "\n"))
	if err := s.client.Send(r.Context(), digest(nonce, text), text); err != nil {
		s.change(func(st *state) { st.Field = "text" })
		return err
	}
	s.change(func(st *state) { st.Draft = "" })
	return nil
}

func (s *Server) sendDocument(r *http.Request) (string, error) {
	// The source must have seen this very document's warnings, and not another tab's.
	st := s.now()
	if st.Document == nil || st.Document.ID != r.FormValue("document") {
		return "", nil
	}
	name := r.FormValue("name")
	if err := s.client.Upload(r.Context(), st.Document, name); err != nil {
		s.change(func(st *state) { st.Field, st.Typed = "name", name })
		return "", err
	}
	s.hold(nil)
	if strings.TrimSpace(st.Draft) == "" {
		return "", nil
	}
	return "", s.sendDraft(r, st.Document.ID, st.Draft)
}

func (s *Server) discard(*http.Request) (string, error) {
	s.hold(nil)
	s.change(func(st *state) { st.Notice = "The document was not sent." })
	return "", nil
}

// resend sends again a message that an earlier session left behind.
func (s *Server) resend(r *http.Request) (string, error) {
	s.keepDraft(r)
	return "", s.client.Resend(r.Context(), r.FormValue("item"))
}

func (s *Server) pacing(r *http.Request) (string, error) {
	s.keepDraft(r)
	return "", s.client.SetConstant(r.Context(), r.FormValue("constant") != "")
}

func (s *Server) reconnect(r *http.Request) (string, error) {
	s.keepDraft(r)
	s.attempt(s.client.Reconnect)
	return "", nil
}

// lock keeps a draft, which no page shows until the codename is given again.
func (s *Server) lock(r *http.Request) (string, error) {
	s.keepDraft(r)
	s.stop(r)
	s.hold(nil)
	s.client.Lock()
	return "", nil
}

func (s *Server) erase(*http.Request) (string, error) {
	s.forget()
	if err := s.client.Erase(); err != nil {
		return "", err
	}
	s.change(func(st *state) {
		st.Notice = source.Erased
	})
	return "", nil
}
