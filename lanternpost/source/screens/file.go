package screens

// A file from the editors. No screen shows any of it but its name.

import (
	"context"
	"io"
	"net/url"
)

func (s *Screens) fetchFile(ctx context.Context, f Form) (string, error) {
	s.change(func(st *state) { st.OpenAt = f.Get("item") })
	return "", s.client.FetchFile(ctx, f.Get("item"))
}

func (s *Screens) discardFile(ctx context.Context, f Form) (string, error) {
	return "", s.client.DiscardFile(ctx, f.Get("item"))
}

// File returns what the link that saves a file leads to, given that link's query. The host must hand it over as bytes of no kind,
// to be saved. If it is not ok, the next screen says why.
func (s *Screens) File(ctx context.Context, query url.Values) (name string, size int64, content io.ReadCloser, ok bool) {
	if query.Get("of") != s.follow() {
		s.complain(errOtherConversation)
		return "", 0, nil, false
	}
	name, size, content, err := s.client.OpenFile(ctx, query.Get("item"))
	s.complain(err)
	return name, size, content, err == nil
}
