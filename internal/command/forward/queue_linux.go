package forward

import "golang.org/x/sys/unix"

func (s *socket) undelivered() bool {
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return false
	}
	queued := 0
	raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return queued > 0
}
