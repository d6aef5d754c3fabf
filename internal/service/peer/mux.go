package peer

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"example.org/wick/internal/base/stack"
)

const (
	// Path begins the path of every call: see level.go.
	Path = "/wick/"
	// codeHeader has the number of an error, whose text is the body.
	codeHeader = "Wick-Error"
)

type (
	handler       func(ctx context.Context, request []byte) ([]byte, error)
	streamHandler func(ctx context.Context, w io.Writer, request io.Reader) error
)

// A Mux holds the methods that a node serves. They may be added while it runs.
type Mux struct {
	// Stopping, if set, reports that the node is stopping. Whatever fails then is [ErrNotReady].
	Stopping func() bool

	methods   sync.Map // handlers and streamHandlers, by name
	borrowers sync.Map // the names of those that keep nothing of a request
}

// spareRequests are buffers for those.
var spareRequests = sync.Pool{New: func() any { return new([]byte) }}

// ServeBorrowed is [Method.Serve] for a busy method that has no answer. take may not keep the request, whose memory is used again.
func ServeBorrowed(mux *Mux, m Method[[]byte, None], take func([]byte)) {
	mux.borrowers.Store(string(m), nil)
	m.Serve(mux, func(_ context.Context, request []byte) (None, error) {
		take(request)
		return None{}, nil
	})
}

// Send is the [Send] to this node itself. Its errors have the shape that they have from another
// node, so that code which works on one node works on many.
func (mux *Mux) Send(ctx context.Context, method string, request []byte) ([]byte, error) {
	found, _ := mux.methods.Load(method)
	serve, ok := found.(handler)
	if !ok {
		return nil, &Error{NoMethod, "a node does not serve " + method + ": it is starting, or needs an upgrade"}
	}
	answer, err := serve(ctx, request)
	switch {
	case err != nil && mux.Stopping != nil && mux.Stopping():
		return nil, ErrNotReady
	case err != nil:
		return nil, numbered(err)
	case len(answer) > MaxBody:
		return nil, ErrTooLarge
	}
	return answer, nil
}

// ServeHTTP answers a request whose path begins with [Path].
func (mux *Mux) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	stack.Grow()
	method, err := methodIn(req.URL.Path)
	if err != nil {
		refuse(w, err)
		return
	}
	if method == pipelineMethod {
		mux.servePipeline(w, req)
		return
	}
	found, _ := mux.methods.Load(method)
	if serve, ok := found.(streamHandler); ok {
		serveStream(w, req, serve)
		return
	}
	if req.ContentLength < 0 || req.ContentLength > MaxBody {
		refuse(w, ErrTooLarge)
		return
	}
	buffer := new([]byte)
	if _, borrows := mux.borrowers.Load(method); borrows {
		buffer = spareRequests.Get().(*[]byte)
		defer spareRequests.Put(buffer)
	}
	*buffer = slices.Grow(*buffer, int(req.ContentLength))
	request := (*buffer)[:req.ContentLength]
	if _, err := io.ReadFull(req.Body, request); err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	answer, err := mux.Send(withTicket(req), method, request)
	if err != nil {
		refuse(w, err)
		return
	}
	w.Write(answer)
}

func refuse(w http.ResponseWriter, err error) {
	e := numbered(err)
	w.Header().Set(codeHeader, strconv.Itoa(int(e.Code)))
	w.WriteHeader(http.StatusConflict)
	io.WriteString(w, e.Text)
}

func serveStream(w http.ResponseWriter, req *http.Request, serve streamHandler) {
	out := &streamWriter{w: w}
	err := serve(req.Context(), out, req.Body)
	if err != nil && !out.begun {
		refuse(w, err)
	}
}

// A streamWriter sends each write at once.
type streamWriter struct {
	w     http.ResponseWriter
	begun bool
}

func (s *streamWriter) Write(b []byte) (int, error) {
	s.begun = true
	n, err := s.w.Write(b)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(s.w).Flush()
}
