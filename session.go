package wick

import (
	"context"
	"errors"
)

// A Session is one end of a conversation between a source and a service. It is safe for
// concurrent use.
type Session struct{}

// ID returns the session's name.
func (s *Session) ID() SessionID { return SessionID{} }

// OpenStream opens a stream. It costs no round trip, and waits only if too many are open.
func (s *Session) OpenStream(ctx context.Context, class Class) (*Stream, error) {
	return nil, errors.ErrUnsupported
}

// AcceptStream waits for the next stream that the other end opens. After a resumption it starts
// again with those that are not finished.
func (s *Session) AcceptStream(ctx context.Context) (*Stream, error) {
	return nil, errors.ErrUnsupported
}

// Stream returns the stream with that ID, or [ErrNoStream].
func (s *Session) Stream(id StreamID) (*Stream, error) { return nil, errors.ErrUnsupported }

// Update calls fn once, and makes all that fn asked of the [Tx] happen as one atomic step. When
// it returns nil, the step is on this end's disk, and so is all that fn saw. If fn returns an
// error, nothing happens. After any other error the step happened in full or not at all, and the
// records say which. An Update that changes nothing writes nothing.
//
// The session is locked while fn runs, so fn must be quick, and must use the session only
// through the Tx. Records can be changed even after the session has ended or failed.
func (s *Session) Update(ctx context.Context, fn func(*Tx) error) error { return errors.ErrUnsupported }

// Status returns the session's state and its streams' progress.
func (s *Session) Status() Status { return Status{} }

// Changed returns a channel that is closed when next there may be news: bytes to read, bytes
// saved, room to write, a new stream or a new status. Take the channel first, then look, then wait.
func (s *Session) Changed() <-chan struct{} { return nil }

// Err returns nil while the session can carry bytes, and afterwards an error that wraps one of
// [ErrEnded], [ErrFailed], [ErrClosed] and [ErrNotSaved].
func (s *Session) Err() error { return errors.ErrUnsupported }

// End ends the session for good, at both ends. It waits until the other end has saved all that
// was written and has agreed. If ctx is done first, the ending goes on.
func (s *Session) End(ctx context.Context) error { return errors.ErrUnsupported }

// Close lets go of a source's session: its memory, its connections and its folder. It sends
// nothing and saves nothing, exactly as a crash would, and [Dial] resumes the session. At the
// intake the node holds the sessions, and Close does nothing.
func (s *Session) Close() error { return errors.ErrUnsupported }
