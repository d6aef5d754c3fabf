package forward

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// The sizes of the receiving buffers: see narrow. A client's is as large as Linux's first, since what does not fit is lost if the client resets.
const (
	serverBuffer = 16 << 10
	clientBuffer = 128 << 10
)

// Listen returns a listener whose connections are ready for [Splice] from their handshake on.
func Listen(ctx context.Context, at *net.TCPAddr) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return setOptions(raw, clientBuffer) }}
	ln, err := config.Listen(ctx, "tcp", at.String())
	if err != nil {
		return nil, err
	}
	return ln.(*net.TCPListener), nil
}

// setOptions must come before the handshake. The kernel completes that alone, and a socket which is closed
// just afterwards, as by a kill, would otherwise show its other end an empty connection that has ended well.
func setOptions(raw syscall.RawConn, buffer int) (err error) {
	closed := raw.Control(func(fd uintptr) { err = resetOnClose(syscall.SetsockoptLinger, fd) })
	return errors.Join(closed, err, narrow(raw, buffer))
}

// resetOnClose is generic because a descriptor has another type on Windows.
func resetOnClose[FD ~int | ~uintptr](set func(FD, int, int, *syscall.Linger) error, fd uintptr) error {
	return set(FD(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1, Linger: lingerReset})
}
