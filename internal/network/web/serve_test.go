//go:build !js

package web_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/web"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testlink"
)

// serve starts a gateway that takes WebSockets, and returns their host and port.
func serve(t *testing.T, ln web.Listener) (string, link.Key, <-chan *link.Conn) {
	ln.Listener = testlink.Listen(t)
	return testlink.Serve(t, &ln)
}

func TestOnTheWebIdentitiesArePinnedAndAddressesKnown(t *testing.T) {
	host, key, conns := serve(t, web.Listener{})
	address := "ws://" + host + "/"
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.7")}}
	source := link.Endpoint{Dialer: web.Dialer(dialer.DialContext)}
	if _, err := source.Dial(t.Context(), address, link.NewIdentity().Key()); !errors.Is(err, link.ErrWrongPeer) {
		t.Errorf("dialling another identity gave %v", err)
	}

	node := link.Endpoint{Identity: link.NewIdentity(), Dialer: web.Dialer(new(net.Dialer).DialContext)}
	if c, err := node.Dial(t.Context(), address, key); err == nil {
		if _, _, err := c.Receive(); err == nil {
			t.Error("a node was admitted")
		}
		c.Close()
	}

	near := must.Get(source.Dial(t.Context(), address, key))(t)
	defer near.Close()
	far := <-conns
	defer far.Close()
	if lobby.Origin(far.RemoteAddr()).Addr().String() != "127.0.0.7" {
		t.Errorf("the source's share is that of %v", far.RemoteAddr())
	}
}

func TestAnUntrustedCertificateIsRefused(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	selfSigned := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &lender.TLS.Certificates[0], nil }
	host, key, _ := serve(t, web.Listener{Certificate: selfSigned})
	_, err := link.Endpoint{Dialer: web.Dialer(new(net.Dialer).DialContext)}.Dial(t.Context(), "wss://"+host+"/", key)
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); !ok {
		t.Errorf("got %v", err)
	}
}

func TestAVisitorWithNoWebSocketFindsNothing(t *testing.T) {
	host, _, _ := serve(t, web.Listener{})
	request := must.Get(http.NewRequest("GET", "http://"+host+"/", nil))(t)
	response := must.Get(new(http.Transport).RoundTrip(request))(t)
	response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("got %s", response.Status)
	}
	request.Header.Set("Padding", string(bytes.Repeat([]byte("x"), 16<<10)))
	if _, err := new(http.Transport).RoundTrip(request); err == nil {
		t.Error("a request longer than a handshake was read")
	}
}
