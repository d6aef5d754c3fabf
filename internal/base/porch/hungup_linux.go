package porch

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether the other end is known to have closed a connection, even if what it sent before is unread.
func hasHungUp(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw.Control(func(fd uintptr) { // after an error no event is set
		polled[0].Fd = int32(fd)
		unix.Poll(polled, 0)
	})
	return polled[0].Revents&unix.POLLRDHUP != 0
}
