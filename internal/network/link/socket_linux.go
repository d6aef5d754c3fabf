package link

import (
	"cmp"
	"io"
	"net"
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
)

func control(c net.Conn, f func(fd int)) {
	if sc, ok := c.(syscall.Conn); ok {
		if raw, err := sc.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

// tune is best effort: a link works without it.
func tune(c net.Conn) {
	control(c, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(idleProbe.Seconds()))
	})
}

// read is c.Read by raw calls.
func read(c net.Conn, p []byte) (n int, err error) {
	tcp, bare := c.(*net.TCPConn)
	if !bare {
		return c.Read(p)
	}
	socket, _ := tcp.SyscallConn() // fails only for nil
	waitErr := socket.Read(func(fd uintptr) bool {
		n, err = receive(int(fd), p)
		return err != errDry
	})
	return n, cmp.Or(waitErr, err)
}

// receive reads what has come, or fails with errDry.
func receive(fd int, p []byte) (int, error) {
	switch n, errno := raw(unix.SYS_RECVFROM, fd, p); {
	case errno == unix.EAGAIN:
		return 0, errDry
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// tryWrite writes as much of p as the kernel takes at once. It leaves errors
// for the blocking write that follows a short one.
func tryWrite(c net.Conn, p []byte) (n int) {
	control(c, func(fd int) { n, _ = raw(unix.SYS_SENDTO, fd, p) })
	return n
}

// raw makes a system call that cannot block, and returns a count, which is zero if it fails. An
// ordinary call would wake the runtime's monitor thread, and that costs more than a packet does.
func raw[T any](call uintptr, fd int, data []T) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
