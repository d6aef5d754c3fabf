// Package storetest has what the tests of store and replica share.
package storetest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
)

// patience bounds every wait, only so that a hang is reported as one.
const patience = 60 * time.Second

// Key is every test cluster's.
var Key = [32]byte{1, 2, 3}

// Eventually waits until ok.
func Eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// Patient returns a context that ends only if a test hangs.
func Patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// A Cutter isolates a node through its hooks.
type Cutter struct{ Cut atomic.Bool }

type cutConn struct {
	net.Conn
	*Cutter
}

func (c cutConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.Cut.Load() {
			return n, err
		}
	}
}

func (c cutConn) Write(b []byte) (int, error) {
	if c.Cut.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

type cutListener struct {
	net.Listener
	*Cutter
}

func (l cutListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return cutConn{c, l.Cutter}, err
}

// Dial is for a node's Config.
func (c *Cutter) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := netio.Dial(ctx, network, address)
	return cutConn{conn, c}, err
}

// Listen is for a node's Config.
func (c *Cutter) Listen(network, address string) (net.Listener, error) {
	l, err := netio.Listen(network, address)
	return cutListener{l, c}, err
}
