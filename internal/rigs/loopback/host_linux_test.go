package loopback

import (
	"net"
	"runtime"
	"testing"
)

func TestAHostIsGivenOnce(t *testing.T) {
	host := NewHost()
	runtime.GC()
	if reserve(net.ParseIP(host)) == nil {
		t.Errorf("%s was reserved twice", host)
	}
}

func TestAnAddressIsGivenOnceAndCanBeBoundAgain(t *testing.T) {
	address := Address()
	if Address() == address {
		t.Errorf("%s was given twice", address)
	}
	for range 2 {
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}
