package memnet

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/net/nettest"

	"example.org/wick/internal/rigs/must"
)

func TestAConnectionBehavesAsASocketDoes(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		var network Network
		listener := must.Get(network.Listen("tcp", "127.0.0.1:0"))(t)
		defer listener.Close()
		near = must.Get(network.DialContext(t.Context(), "tcp", listener.Addr().String()))(t)
		far = must.Get(listener.Accept())(t)
		stop = func() {
			near.Close()
			far.Close()
		}
		return near, far, stop, nil
	})
}

func TestAPortHasOneListenerAndRefusesWithout(t *testing.T) {
	var network Network
	listener := must.Get(network.Listen("tcp", ":7"))(t)
	if _, err := network.Listen("tcp", "127.0.0.2:7"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener got %v", err)
	}
	must.Get(network.DialContext(t.Context(), "tcp", "127.0.0.2:7"))(t)
	listener.Close()
	if _, err := network.DialContext(t.Context(), "tcp", "127.0.0.2:7"); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial after the close got %v", err)
	}
}
