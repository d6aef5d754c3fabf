// Package web is a second way to a gateway, for browsers and for networks that let only HTTPS out:
//
//	TCP, then TLS with an ordinary certificate, then WebSocket, and inside that a link like any other
//
// The outer layers only get the link through. Nothing rests on them but hiding its ALPN name.
package web

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"net/url"
)

// A Listener is where a gateway takes WebSockets.
type Listener struct {
	net.Listener
	// Certificate gives the ordinary certificate. If it is nil, there is no outer TLS.
	Certificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
}

// ParseAddress reads a gateway's address on the web: wss://, or ws:// on the loopback.
func ParseAddress(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err == nil && isHost(u.Hostname()) && u.User == nil && u.Fragment == "" {
		if u.Scheme == "wss" || u.Scheme == "ws" && IsLoopback(u.Hostname()) {
			return u, nil
		}
	}
	return nil, fmt.Errorf("%q is not a gateway's address on the web; write one such as \"wss://example.org/\"", address)
}

// HostPort returns what is dialled to reach an address.
func HostPort(u *url.URL) string { return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")) }

// isHost is stricter than url.Parse, since the host goes into a content security policy.
func isHost(host string) bool {
	for _, c := range host {
		letter := 'a' <= c && c <= 'z'
		digit := '0' <= c && c <= '9'
		punctuation := c == '-' || c == '.' || c == ':'
		if !letter && !digit && !punctuation {
			return false
		}
	}
	return host != ""
}

// IsLoopback reports whether host is an IP address of this machine alone.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback()
}
