package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A Stream is an ordered, reliable, flow-controlled flow of bytes in each direction.
type Stream struct {
	session *driver.Session
	state   *stream.Stream // guarded by the session's lock; it outlasts the stream

	resumed  bool
	fleeting bool // a crash would reset it, so its writes need not wait for the disk

	// Guarded by the session's lock.
	fresh  bool        // it would be accepted again after a crash
	marked driver.Pass // saves the fact that it is no longer fresh; nothing is read before that

	writing                     when.Mutex // keeps one Write's bytes together
	readDeadline, writeDeadline atomic.Pointer[time.Time]
}

var _ net.Conn = (*Stream)(nil)

// ID returns the stream's name within its session.
func (s *Stream) ID() StreamID { return StreamID(s.state.ID()) }

// Port returns what the source gave [Session.OpenPort], or zero.
func (s *Stream) Port() uint16 { return s.state.Port() }

// Resumed reports that this stream was read or written before, by a process or a node that has since
// stopped. It goes on from its first unreleased byte. Only a service that sets ResumeStreams is given one.
func (s *Stream) Resumed() bool { return s.resumed }

// Session returns the session that carries the stream.
func (s *Stream) Session() *Session { return (*Session)(s.session) }

// Read reads bytes that this end has saved, and releases them. The release is saved a moment
// later, so after a crash the last bytes read may be read again; [Tx.Peek] has no such gap.
// If the other end resets the stream, [ErrReset] comes after the bytes that this end had saved.
func (s *Stream) Read(p []byte) (n int, err error) { return s.read(p, true) }

// WriteTo copies the stream to w until its end, and releases bytes only once w has taken them.
func (s *Stream) WriteTo(w io.Writer) (total int64, err error) {
	const firstBuffer = 32 << 10
	const largestBuffer = 256 << 10
	buffer := make([]byte, firstBuffer)
	for {
		n, err := s.read(buffer, false)
		if err == io.EOF {
			return total, nil
		}
		if err != nil {
			return total, err
		}
		taken, err := w.Write(buffer[:n])
		total += int64(taken)
		// This fails only if the stream or the session has been closed meanwhile, which the next read reports.
		s.session.Try(func(tx *driver.Tx) error { return tx.Release(s.state.ID(), taken) })
		if err != nil {
			return total, err
		}
		if n == len(buffer) && n < largestBuffer { // w may take a round trip for each write
			buffer = make([]byte, 2*n)
		}
	}
}

func (s *Stream) read(p []byte, release bool) (n int, err error) {
	read := func(tx *driver.Tx) error {
		status := s.state.Status()
		switch {
		case status.Reset && status.Received == status.Released: // what was acknowledged is read first
			return ErrReset
		case status.Stopped:
			return ErrClosed
		case status.Received > status.Released && tx.Stopped() != nil:
			return tx.Stopped()
		case s.fresh && status.Received > status.Released:
			s.marked = tx.BeginReading(s.state)
			s.fresh = false
			return nil
		case s.marked.Saved(tx) != nil:
			return s.marked.Saved(tx)
		case status.Readable > status.Released:
			readable := int(status.Readable - status.Released)
			n = copy(p, tx.Peek(s.state.ID(), min(len(p), readable)))
			if !release {
				return nil
			}
			return tx.Release(s.state.ID(), n)
		case status.Received > status.Released:
			return driver.ErrWait // bytes have come, and may be read once they are saved
		case status.EOF:
			return io.EOF
		case tx.Err() != nil || len(p) == 0:
			return tx.Err()
		}
		return driver.ErrWait
	}
	err = s.await(&s.readDeadline, read)
	if n == 0 && err == nil { // that step may only have marked the stream
		err = s.await(&s.readDeadline, read)
	}
	return n, err
}

// Write returns once p is on this end's disk, from where Wick delivers it whatever crashes. It
// waits while the other end has no room. If the deadline passes, the n bytes taken are still sent.
//
// Behind the intake's Accept a crash resets a stream, unless the service resumes its streams. So on one
// that was accepted Write does not wait for the disk, and Close or CloseWrite does.
func (s *Stream) Write(p []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	// Hand p over in as many steps as the window requires, and then wait for the last to be saved.
	var pass driver.Pass
	for more := true; more && err == nil; more = n < len(p) {
		err = s.await(&s.writeDeadline, func(tx *driver.Tx) error {
			if err := cmp.Or(driver.Writable(s.state.Status()), tx.Crowded()); err != nil {
				return err
			}
			status, _ := tx.Stream(s.state.ID())
			part := p[n:min(len(p), n+status.Room)]
			if _, err := tx.Write(s.state.ID(), part); err != nil {
				return err
			}
			if len(part) == 0 && len(p) > 0 {
				return driver.ErrWait
			}
			n += len(part)
			// One that the service opened in a Tx is meant to outlast its crashes.
			if !s.state.Accepted() && !(tx.Fleeting() && tx.Local(s.state.ID())) {
				tx.Hand(s.state.ID())
			}
			if !s.fleeting {
				pass = tx.Pass()
			}
			return nil
		})
	}
	if err != nil {
		return n, err
	}
	return n, s.await(&s.writeDeadline, pass.Saved)
}

// await is [driver.Session.Await] under a deadline that may move meanwhile.
func (s *Stream) await(deadline *atomic.Pointer[time.Time], try func(*driver.Tx) error) error {
	for {
		var expired <-chan time.Time
		changed, err := s.session.Try(func(tx *driver.Tx) error {
			if t := deadline.Load(); t != nil && !t.IsZero() {
				if !time.Now().Before(*t) {
					return os.ErrDeadlineExceeded
				}
				expired = time.After(time.Until(*t))
			}
			return try(tx)
		})
		if err != driver.ErrWait {
			return err
		}
		select {
		case <-changed:
		case <-expired:
		}
	}
}

// Delivery says how far all that has been written so far has got.
func (s *Stream) Delivery() (d Delivery) {
	s.Session().locked(func(tx *driver.Tx) { d = (*Tx)(tx).Status().Delivery(s.ID(), int64(s.state.Status().Written)) })
	return d
}

// WaitSaved waits until all that has been written so far has arrived. It is then on the other end's disk, or has been handed
// over to a source that has none: [Stream.Delivery] tells which. A service whose crash would reset the stream must have read it too.
// It fails for a stream that was reset, since that may drop saved bytes too. A failure does not show that nothing arrived.
func (s *Stream) WaitSaved(ctx context.Context) error {
	var goal uint64
	return s.session.Await(ctx, func(tx *driver.Tx) error {
		status := s.state.Status()
		if goal == 0 {
			goal = status.Written
		}
		switch {
		case status.Reset:
			return ErrReset
		case status.Acked >= goal:
			return nil
		case status.Refused:
			return ErrReset
		case tx.Err() != nil:
			return tx.Err()
		}
		return driver.ErrWait
	})
}

// CloseWrite closes this end's half: the other end reads what was written, then [io.EOF].
func (s *Stream) CloseWrite() error { return s.close((*driver.Tx).CloseWrite) }

// Close closes this end's half and stops reading, after which the other end's writes fail. What
// this end has written is still delivered.
func (s *Stream) Close() error { return s.close((*driver.Tx).Close) }

// Reset abandons the stream in both directions: see [Tx.Reset].
func (s *Stream) Reset() error { return s.close((*driver.Tx).Reset) }

// close, like Write, returns once the step is on this end's disk.
func (s *Stream) close(how func(*driver.Tx, stream.ID) error) error {
	var pass driver.Pass
	_, err := s.session.Try(func(tx *driver.Tx) error {
		if tx.State(s.state.ID()) == nil || tx.Stopped() != nil && tx.Status().Cause != session.Running {
			return nil // the stream or the whole session has finished
		}
		pass = tx.Pass()
		return how(tx, s.state.ID())
	})
	if err != nil {
		return err
	}
	s.session.Wake() // a Read or Write that waits need not wait for the disk too
	return s.session.Await(context.Background(), pass.Saved)
}

// streamAddr is all the address that a stream has.
type streamAddr struct {
	session SessionID
	stream  StreamID
}

func (streamAddr) Network() string  { return "wick" }
func (a streamAddr) String() string { return fmt.Sprintf("%s:%d", a.session, a.stream) }

// LocalAddr names the session and the stream. Neither end has an address that the other could learn.
func (s *Stream) LocalAddr() net.Addr { return streamAddr{s.Session().ID(), s.ID()} }

// RemoteAddr is the same as LocalAddr.
func (s *Stream) RemoteAddr() net.Addr { return s.LocalAddr() }

// SetDeadline implements [net.Conn].
func (s *Stream) SetDeadline(t time.Time) error {
	s.readDeadline.Store(&t)
	return s.SetWriteDeadline(t)
}

// SetReadDeadline implements [net.Conn].
func (s *Stream) SetReadDeadline(t time.Time) error {
	s.readDeadline.Store(&t)
	s.session.Wake()
	return nil
}

// SetWriteDeadline implements [net.Conn].
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.writeDeadline.Store(&t)
	s.session.Wake()
	return nil
}
