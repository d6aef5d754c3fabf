package forward

import (
	"math"

	"golang.org/x/sys/unix"
)

func (s *socket) queued() int {
	queued := math.MaxInt // a socket that is closed here can vouch for nothing
	if raw, err := s.tcp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return queued
}
