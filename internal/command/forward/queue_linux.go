package forward

import (
	"math"

	"golang.org/x/sys/unix"
)

func (s *socket) queued() int {
	if _, local := s.tcp.(unixConn); local {
		return 0 // a write leaves its bytes with the other end
	}
	queued := math.MaxInt // a socket that is closed here can vouch for nothing
	if raw, err := s.tcp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return queued
}
