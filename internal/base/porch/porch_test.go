package porch

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A line is a connection that says only where it is from.
type line struct {
	net.Conn
	from   net.IP
	closed bool
}

func (l *line) RemoteAddr() net.Addr { return &net.TCPAddr{IP: l.from, Port: 1} }

func (l *line) Close() error {
	l.closed = true
	return nil
}

// With its request, a newcomer holds more than any one address of the crowd does.
func TestANewcomerIsServedThoughThePorchIsFullOfAddressesThatHoldLittle(t *testing.T) {
	const most = 100
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { LetIn(r) })}
	Guard(server, most)
	var crowd []*line
	for i := range most {
		crowd = append(crowd, &line{from: net.IPv4(192, 0, 2, byte(i))})
		server.ConnContext(t.Context(), crowd[i])
	}
	editor := &line{from: net.IPv4(198, 51, 100, 1)}
	server.Handler.ServeHTTP(nil, httptest.NewRequestWithContext(server.ConnContext(t.Context(), editor), "GET", "/", nil))
	if editor.closed || !crowd[1].closed || crowd[2].closed {
		t.Errorf("the newcomer is hung up on: %t; the second and third oldest: %t, %t", editor.closed, crowd[1].closed, crowd[2].closed)
	}
}

func TestAFloodPushesOutNoConnectionFromAnAddressThatWasLetIn(t *testing.T) {
	const most = 100
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { LetIn(r) })}
	Guard(server, most)
	enter := func(from net.IP) *line {
		l := &line{from: from}
		server.ConnContext(t.Context(), l)
		return l
	}
	office := net.IPv4(198, 51, 100, 1)
	server.Handler.ServeHTTP(nil, httptest.NewRequestWithContext(server.ConnContext(t.Context(), &line{from: office}), "GET", "/", nil))

	editor := enter(office)
	for i := range 10 * most {
		enter(net.IPv4(10, 0, byte(i>>8), byte(i)))
	}
	if editor.closed {
		t.Error("the editor's next connection is hung up on")
	}

	stranger := enter(net.IPv4(192, 0, 2, 1))
	for range 10 * most {
		enter(office)
	}
	if !editor.closed || stranger.closed {
		t.Errorf("in a flood from the editor's own address, that loses its oldest: %t; another address does: %t", editor.closed, stranger.closed)
	}
}
