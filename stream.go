package wick

import (
	"context"
	"errors"
	"net"
	"time"
)

// A Stream is an ordered, reliable, flow-controlled flow of bytes in each direction.
type Stream struct{}

var _ net.Conn = (*Stream)(nil)

// ID returns the stream's name within its session.
func (s *Stream) ID() StreamID { return 0 }

// Session returns the session that carries the stream.
func (s *Stream) Session() *Session { return nil }

// Read reads bytes that this end has saved, and releases them. The release is saved a moment
// later, so after a crash the last bytes read may be read again; [Tx.Peek] has no such gap.
func (s *Stream) Read(p []byte) (int, error) { return 0, errors.ErrUnsupported }

// Write returns once p is on this end's disk, from where Wick delivers it whatever crashes. It
// waits while the other end has no room.
func (s *Stream) Write(p []byte) (int, error) { return 0, errors.ErrUnsupported }

// WaitSaved waits until all that has been written so far is on the other end's disk.
func (s *Stream) WaitSaved(ctx context.Context) error { return errors.ErrUnsupported }

// CloseWrite closes this end's half: the other end reads what was written, then [io.EOF].
func (s *Stream) CloseWrite() error { return errors.ErrUnsupported }

// Close closes this end's half, and discards whatever else arrives. What was written is still delivered.
func (s *Stream) Close() error { return errors.ErrUnsupported }

// Reset abandons the stream in both directions: see [Tx.Reset].
func (s *Stream) Reset() error { return errors.ErrUnsupported }

// LocalAddr names the session and the stream. Neither end has an address that the other could learn.
func (s *Stream) LocalAddr() net.Addr { return nil }

// RemoteAddr is the same as LocalAddr.
func (s *Stream) RemoteAddr() net.Addr { return nil }

// SetDeadline implements [net.Conn].
func (s *Stream) SetDeadline(t time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline implements [net.Conn].
func (s *Stream) SetReadDeadline(t time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline implements [net.Conn].
func (s *Stream) SetWriteDeadline(t time.Time) error { return errors.ErrUnsupported }
