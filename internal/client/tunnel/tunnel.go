// Package tunnel asks a proxy to connect to a gateway. It is given the socket to the proxy, and opens none.
package tunnel

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	netproxy "golang.org/x/net/proxy"

	"example.org/wick/internal/network/link"
)

// maxAnswer bounds an HTTP proxy's answer to CONNECT.
const maxAnswer = 16 << 10

// HTTP asks the HTTP proxy at the other end of conn to connect it to the gateway (RFC 9110, section 9.3.6).
// It does without net/http, which would make the page for browsers a quarter larger.
func HTTP(ctx context.Context, conn net.Conn, user *url.Userinfo, gateway string) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := fmt.Sprintf("CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n", gateway)
	if user != nil {
		password, _ := user.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		request += "Proxy-Authorization: Basic " + credentials + "\r\n"
	}
	if _, err := conn.Write([]byte(request + "\r\n")); err != nil {
		return fmt.Errorf("%w: %w", link.ErrProxyUnusable, err)
	}
	status, err := readStatus(conn)
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("%w: %w", link.ErrProxyNoPassage, ctx.Err())
	case err != nil:
		return fmt.Errorf("%w: %w", link.ErrProxyUnusable, err)
	case status == 407, status == 401, status == 511: // some proxies keep 407 for a password that is missing
		return link.ErrProxyPassword
	case status == 403:
		return link.ErrProxyForbids
	case status/100 == 3, status == 400, status == 405, status == 501: // it has not tried: this is a page for signing in, or a web server
		return fmt.Errorf("%w: it answered %d", link.ErrProxyUnusable, status)
	case status/100 != 2:
		return fmt.Errorf("%w: it answered %d", link.ErrProxyNoPassage, status)
	}
	return nil
}

// readStatus reads the head of a response a byte at a time, so as to take nothing of the tunnel's.
func readStatus(conn net.Conn) (status int, err error) {
	var head strings.Builder
	var b [1]byte
	for !strings.HasSuffix(head.String(), "\r\n\r\n") {
		if head.Len() == maxAnswer {
			return 0, errors.New("its answer is too long")
		}
		n, err := conn.Read(b[:])
		if err != nil {
			return 0, err
		}
		head.Write(b[:n])
	}
	var minorVersion int
	if _, err := fmt.Sscanf(head.String(), "HTTP/1.%d %d", &minorVersion, &status); err != nil {
		return 0, errors.New("it does not speak HTTP")
	}
	return status, nil
}

// SOCKS is HTTP for a SOCKS5 proxy.
func SOCKS(ctx context.Context, conn net.Conn, auth *netproxy.Auth, network, gateway string) error {
	socks, err := netproxy.SOCKS5("tcp", conn.RemoteAddr().String(), auth, opened{conn})
	if err != nil {
		return fmt.Errorf("%w: %w", link.ErrProxyUnusable, err)
	}
	_, err = socks.(netproxy.ContextDialer).DialContext(ctx, network, gateway)
	if err == nil {
		return nil
	}
	// The library has no type for a refusal in a SOCKS reply, only these words.
	switch said := err.Error(); {
	case strings.Contains(said, "authentication"):
		return fmt.Errorf("%w: %w", link.ErrProxyPassword, err)
	case strings.Contains(said, "not allowed by ruleset"):
		return link.ErrProxyForbids
	}
	refused := strings.Contains(err.Error(), "unknown error ")
	// Tor keeps a request waiting for as long as it has no circuit.
	waiting := ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded)
	if refused || waiting {
		return fmt.Errorf("%w: %w", link.ErrProxyNoPassage, err)
	}
	return fmt.Errorf("%w: %w", link.ErrProxyUnusable, err)
}

// opened hands the library a connection that is already made.
type opened struct{ conn net.Conn }

func (o opened) Dial(_, _ string) (net.Conn, error) { return o.conn, nil }

// DialContext keeps the library from calling Dial in a goroutine, which races with it once the context has ended.
func (o opened) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	return o.conn, ctx.Err()
}
