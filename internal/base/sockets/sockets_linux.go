// Package sockets reads and writes sockets by system calls that never block. It opens none.
package sockets

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stallTimeout ends a link whose peer has acknowledged nothing for this long.
	// TCP alone would back off for minutes, long after a partition has healed.
	stallTimeout = 10 * time.Second

	// idleProbe is rare, because a gateway has thousands of idle links.
	idleProbe = 60 * time.Second
	// watchedProbe takes its place on a link that is watched, and is then repeated each second.
	watchedProbe = 4 * time.Second
)

// Control calls f with the descriptor of c, if it has one.
func Control(c net.Conn, f func(fd int)) {
	if sc, ok := c.(syscall.Conn); ok {
		if raw, err := sc.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

// Tune is best effort: a link works without it.
func Tune(c net.Conn) {
	Control(c, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(idleProbe.Seconds()))
	})
}

// Watch has a tuned link that is cut in silence end as soon when it is idle as when it is busy.
func Watch(c net.Conn) {
	Control(c, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(watchedProbe.Seconds()))
	})
}

// Read is c.Read by raw calls.
func Read(c net.Conn, p []byte) (n int, err error) {
	tcp, bare := c.(*net.TCPConn)
	if !bare {
		return c.Read(p)
	}
	socket, _ := tcp.SyscallConn() // fails only for nil
	waitErr := socket.Read(func(fd uintptr) bool {
		n, err = Receive(int(fd), p)
		return err != os.ErrDeadlineExceeded
	})
	return n, cmp.Or(waitErr, err)
}

// Receive reads what has come, or fails with os.ErrDeadlineExceeded. TLS takes that
// for temporary, and keeps the part of a record that it has read.
func Receive(fd int, p []byte) (int, error) {
	switch n, errno := Raw(unix.SYS_RECVFROM, fd, p); {
	case errno == unix.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// TryWrite writes as much of p as the kernel takes at once. It leaves errors
// for the blocking write that follows a short one.
func TryWrite(c net.Conn, p []byte) (n int) {
	Control(c, func(fd int) { n, _ = Raw(unix.SYS_SENDTO, fd, p) })
	return n
}

// Raw makes a system call that cannot block, and returns a count, which is zero if it fails. An
// ordinary call would wake the runtime's monitor thread, and that costs more than a packet does.
func Raw[T any](call uintptr, fd int, data []T) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
