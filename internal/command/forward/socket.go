package forward

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The values of SO_LINGER that say what closing a socket tells the other end.
const (
	lingerReset  = 0  // that the connection was cut
	lingerFinish = -1 // that all has been said
)

// A tcpConn is a [net.TCPConn], or a unixConn.
type tcpConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(int) error
}

// A unixConn has no reset: its other end reads a clean end, however it is closed.
type unixConn struct{ *net.UnixConn }

func (unixConn) SetLinger(int) error { return nil }

// A socket reports a reset to its reader. The kernel tells only one call, and if that is a write, reads
// see a clean end. After a real clean end, a write fails with EPIPE instead.
type socket struct {
	tcp tcpConn

	writing sync.Mutex
	cut     atomic.Pointer[error] // what a read or a write was told
}

func (s *socket) Write(p []byte) (n int, err error) {
	for {
		more, err := s.writeSome(p[n:])
		n += more
		if !errors.Is(err, os.ErrDeadlineExceeded) { // see Read
			return n, err
		}
	}
}

func (*socket) refused() bool { return false }
func (*socket) dropped(int)   {}
func (*socket) ended()        {}

func (s *socket) writeSome(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.tcp.Write(p)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, syscall.EPIPE) {
		s.cut.CompareAndSwap(nil, &err)
	}
	return n, err
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.tcp.Read(p)
	if err != io.EOF {
		if err != nil {
			s.cut.CompareAndSwap(nil, &err)
		}
		return n, err
	}
	// A write that is under way may have been told, or may wait for a long time yet. Interrupt it, to find out.
	s.tcp.SetWriteDeadline(time.Unix(1, 0))
	s.writing.Lock()
	defer s.writing.Unlock()
	s.tcp.SetWriteDeadline(time.Time{})
	if cut := s.cut.Load(); cut != nil {
		return 0, *cut
	}
	return 0, io.EOF
}

// CloseWrite leaves it to the kernel to deliver the rest, even if this process is then killed. Only a whole
// stream is ever followed by its end.
func (s *socket) CloseWrite() error {
	s.tcp.SetLinger(lingerFinish)
	return s.tcp.CloseWrite()
}

// gone goes by a write of nothing. That fails once the other end has refused some bytes, or a probe of TCP's keep-alive.
func (s *socket) gone() bool {
	_, err := s.Write(nil)
	return err != nil
}

// deaf leaves it to Read to report a reset.
func (s *socket) deaf() bool { return s.cut.Load() == nil }
