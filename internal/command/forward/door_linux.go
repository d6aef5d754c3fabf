package forward

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"
)

// handshakeMillis is ample for a handshake that has begun on this machine to end.
const handshakeMillis = 100

// shutDoor has a listener answer no new handshake, and reports whether it could. Such a client is refused once the
// listener is closed. Otherwise the kernel would go on taking connections, and their bytes, until then.
func shutDoor(ln *net.TCPListener) bool {
	const (
		flagsAt = 13 // in TCP's header
		syn     = 2
	)
	dropSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	program := unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]}
	return control(ln, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}) == nil
}

// mayHaveMore is false only if no connection waits to be accepted, nor comes within a handshake's time.
func mayHaveMore(ln *net.TCPListener) bool {
	ready := 0
	err := control(ln, func(fd int) (err error) {
		for {
			ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, handshakeMillis)
			if err != unix.EINTR {
				return err
			}
		}
	})
	return err != nil || ready > 0
}

func control(ln *net.TCPListener, fn func(fd int) error) error {
	raw, err := ln.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = fn(int(fd)) })
	return cmp.Or(closed, err)
}
