package link

import (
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

// tryWrite writes as much of p as the kernel takes at once. It leaves errors
// for the blocking write that follows a short one.
func tryWrite(c net.Conn, p []byte) (n int) {
	control(c, func(fd int) { n = raw(unix.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p)) })
	return max(n, 0)
}
