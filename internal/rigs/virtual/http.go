package virtual

import (
	"net/http"
	"net/http/httptest"

	"example.org/wick/internal/base/netio"
)

// NewServer is [httptest.NewServer], in either kind of time.
func NewServer(handler http.Handler) *httptest.Server {
	return serve(handler, (*httptest.Server).Start)
}

// NewTLSServer is [httptest.NewTLSServer], in either kind of time.
func NewTLSServer(handler http.Handler) *httptest.Server {
	return serve(handler, (*httptest.Server).StartTLS)
}

func serve(handler http.Handler, start func(*httptest.Server)) *httptest.Server {
	listener, err := netio.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err) // as httptest does
	}
	s := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	start(s)
	s.Client().Transport.(*http.Transport).DialContext = netio.Dial
	return s
}
