// Package testlink makes links over the loopback, for tests.
package testlink

import (
	"net"
	"sync"
	"testing"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
)

// Listen returns a listener on a free port.
func Listen(t testing.TB) net.Listener { return must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t) }

// Serve starts a node that admits anyone on ln, and returns its address, its key and the links that it accepts.
func Serve(t testing.TB, ln net.Listener) (string, link.Key, <-chan *link.Conn) {
	e := link.Endpoint{Identity: link.NewIdentity()}
	conns := make(chan *link.Conn, 1)
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wg.Go(func() {
		lobby.Serve(t.Context(), e, func(link.Key) bool { return true }, func(c *link.Conn) { conns <- c }, ln)
	})
	return ln.Addr().String(), e.Identity.Key(), conns
}

// Pair returns a source's end of a link, and a node's.
func Pair(t testing.TB) (near, far *link.Conn) {
	address, key, conns := Serve(t, Listen(t))
	near = must.Get(link.Endpoint{}.Dial(t.Context(), address, key))(t)
	far = <-conns
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}
