package archive

import (
	"context"
	"io"
	"net/http"

	"example.org/wick/internal/base/stall"
)

// A progressWatch reports each request's progress to package stall: every piece of its body, and of a successful answer.
type progressWatch struct{ next http.RoundTripper }

func (w progressWatch) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(ctx)
		request.Body = watchedBody{request.Body, ctx}
	}
	answer, err := w.next.RoundTrip(request)
	if err == nil && answer.StatusCode/100 == 2 {
		stall.Progress(ctx)
		answer.Body = watchedBody{answer.Body, ctx}
	}
	return answer, err
}

type watchedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		stall.Progress(b.ctx)
	}
	return n, err
}
