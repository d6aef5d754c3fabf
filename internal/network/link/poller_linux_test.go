package link

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The last relay of a layer gets the whole network's packets, on a link that may be new.
func TestANewLinkFromANodeHasAWideWindow(t *testing.T) {
	near, _ := pair(t)
	poll(t, near)
	fd := int(near.socket.polled.fd)
	if size, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || size < nodeWindow {
		t.Errorf("the buffer holds %d bytes (%v)", size, err)
	}
	if least, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT); err != nil || least != 1 {
		t.Errorf("a poll waits for %d bytes (%v)", least, err)
	}
}
