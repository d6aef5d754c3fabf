package lobby_test

import (
	"net"
	"testing"

	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/testlink"
)

func TestSilentConnectionsKeepNobodyOut(t *testing.T) {
	address, key, conns := testlink.Serve(t, testlink.Listen(t))
	var first net.Conn
	for range lobby.MaxHandshakes {
		c, err := net.Dial("tcp", address)
		if err != nil {
			t.Skip("too few file descriptors:", err)
		}
		defer c.Close()
		if first == nil {
			first = c
		}
	}
	c, err := link.Endpoint{}.Dial(t.Context(), address, key)
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
	(<-conns).Close()
	if _, err := first.Read(make([]byte, 1)); err == nil {
		t.Error("the oldest silent connection is still open")
	}
}
