package forward

import (
	"errors"
	"syscall"
)

// A server may write again only once a third of its buffer has been read, and Linux sizes that buffer by the segments and the
// window that the reader takes. On the loopback it grows to megabytes, which are minutes of a download, so the server times out.
// A wide window also opens again only after 400 KB have been read, and Linux gives up a closed client that waits for minutes.
const narrowSegment = 1400

// narrow keeps the buffers of a connection small at both ends. It must come before the handshake.
func narrow(raw syscall.RawConn, buffer int) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, narrowSegment),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, buffer))
	})
	return errors.Join(closed, err)
}
