package memnet

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

// Whoever closes a socket may hold a mutex until its reader has gone, and so keep the clock from moving.
func TestClosingEndsAReadWithNoTimePassing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pair(netip.AddrPort{}, netip.AddrPort{})
		must.Get(far.Write([]byte("on its way")))(t)
		began := time.Now()
		go func() {
			synctest.Wait()
			near.Close()
		}()
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) || time.Since(began) > 0 {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAHeldConnectionIsSilentAndThenLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := pair(netip.AddrPort{}, netip.AddrPort{})
		Hold(near, true)
		must.Get(OtherEnd(near).Write([]byte("last words")))(t)
		OtherEnd(near).Close()
		must.Get(near.Write([]byte("to nobody")))(t)
		near.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("while it was held, a read got %v", err)
		}
		near.SetReadDeadline(time.Time{})
		Hold(near, false)
		if got := must.Get(io.ReadAll(near))(t); string(got) != "last words" {
			t.Errorf("afterwards it had %q", got)
		}
	})
}
