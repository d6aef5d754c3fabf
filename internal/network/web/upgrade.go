//go:build !js

package web

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/network/link"
)

// This file is WebSocket's opening handshake (RFC 6455, section 4). A browser does its own.

// InBrowser says that the web is the only way to a gateway.
const InBrowser = false

// maxResponse bounds the head of the answer to an upgrade.
const maxResponse = 8 << 10

var errNoUpgrade = errors.New("the peer does not speak WebSocket")

// httpOnly is the outer ALPN: what a browser offers for a WebSocket.
var httpOnly = []string{"http/1.1"}

// Dialer returns a DialFunc whose addresses are on the web: see [ParseAddress].
// It opens its sockets with dial and in no other way.
func Dialer(dial link.DialFunc) link.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		u, err := ParseAddress(address)
		if err != nil {
			return nil, err
		}
		raw, err := dial(ctx, network, HostPort(u))
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, func() { raw.Close() })()
		sockets.Tune(raw)
		w := &webSocket{Conn: raw, raw: raw, client: true}
		if u.Scheme == "wss" {
			// The certificate is checked as a browser would, or anyone on the way could read what is inside.
			w.Conn = tls.Client(raw, &tls.Config{ServerName: u.Hostname(), NextProtos: httpOnly, RootCAs: roots()})
		}
		if err := askUpgrade(w.Conn, u); err != nil {
			raw.Close()
			return nil, fmt.Errorf("WebSocket handshake: %w", cmp.Or(ctx.Err(), err))
		}
		return w, nil
	}
}

// ChainOf returns the ordinary certificates behind a connection that [Dialer] has made, or nil.
func ChainOf(conn net.Conn) []*x509.Certificate {
	if w, is := conn.(*webSocket); is {
		if outer, is := w.Conn.(*tls.Conn); is {
			return outer.ConnectionState().PeerCertificates
		}
	}
	return nil
}

func askUpgrade(conn net.Conn, u *url.URL) error {
	var nonce [16]byte
	rand.Read(nonce[:])
	key := base64.StdEncoding.EncodeToString(nonce[:])
	_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Key: %s\r\nSec-WebSocket-Version: 13\r\n\r\n", u.RequestURI(), u.Host, key)
	if err != nil {
		return err
	}
	// Neither side speaks out of turn before the link's own handshake, so the buffer swallows nothing.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponse)), nil)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols || response.Header.Get("Sec-WebSocket-Accept") != acceptance(key) {
		return errNoUpgrade
	}
	return nil
}

// Unwrap does the outer handshakes over under, and returns what the link is to run in.
func (l *Listener) Unwrap(under net.Conn) (net.Conn, error) {
	w := &webSocket{Conn: under, raw: under}
	if l.Certificate != nil {
		// A ticket would let a gateway link a source's connections.
		w.Conn = tls.Server(under, &tls.Config{
			GetCertificate:              l.Certificate,
			NextProtos:                  httpOnly,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		})
	}
	request, err := http.ReadRequest(bufio.NewReader(w.Conn))
	if err != nil {
		return nil, err
	}
	key := request.Header.Get("Sec-WebSocket-Key")
	upgrade := strings.EqualFold(request.Header.Get("Upgrade"), "websocket")
	if !upgrade || key == "" || request.Header.Get("Sec-WebSocket-Version") != "13" {
		io.WriteString(w.Conn, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		return nil, errNoUpgrade
	}
	_, err = fmt.Fprintf(w.Conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Accept: %s\r\n\r\n", acceptance(key))
	return w, err
}

// acceptance shows that a server understood the request. It protects nothing, so SHA-1 will do.
func acceptance(key string) string {
	sum := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	return base64.StdEncoding.EncodeToString(sum[:])
}
