package forward

import (
	"net"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestAShutDoorLetsNobodyInAndKeepsThoseWhoCameBefore(t *testing.T) {
	t.Parallel()
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t).(*net.TCPListener)
	defer ln.Close()
	defer must.Get(net.Dial("tcp", ln.Addr().String()))(t).Close()
	if !shutDoor(ln) {
		t.Fatal("the door does not shut")
	}
	if late, err := net.DialTimeout("tcp", ln.Addr().String(), 200*time.Millisecond); err == nil {
		late.Close()
		t.Error("a late client is connected")
	}
	must.Get(ln.Accept())(t).Close()
	if mayHaveMore(ln) {
		t.Error("another waits")
	}
}
