// Package api has the types that both ends of a session share, so that a service need not link a source's program.
// Package [example.org/wick] has each under the same name, and says how to use them.
package api

import (
	"cmp"
	"context"
	"fmt"

	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A Session is one end of a conversation between a source and a service. It is safe for
// concurrent use.
type Session driver.Session

func (s *Session) driver() *driver.Session { return (*driver.Session)(s) }

// locked runs fn as a step, with the session locked, and does not wait for a save.
func (s *Session) locked(fn func(*driver.Tx)) {
	s.driver().Try(func(tx *driver.Tx) error {
		fn(tx)
		return nil
	})
}

// ID returns the session's name.
func (s *Session) ID() SessionID { return SessionID(s.driver().ID()) }

// OpenStream opens a stream. It costs no round trip, and waits only while the session is [Opening], or as many of its class are open
// as the service allows: 32, unless it has said more. Those who wait are served in the order of asking.
// It makes room by giving up those that an earlier run opened, once their bytes are delivered,
// unless this run has taken them up with [Session.Stream] or changed them in a [Tx].
func (s *Session) OpenStream(ctx context.Context, class Class) (*Stream, error) {
	return s.OpenPort(ctx, class, 0)
}

// OpenPort is OpenStream for a source, with a number that the service finds in [Stream.Port]. It may also wait
// a round trip, if the port has changed four times within one. Those who then wait for the same port are served together.
func (s *Session) OpenPort(ctx context.Context, class Class, port uint16) (*Stream, error) {
	id, err := s.driver().Open(ctx, class == Bulk, port)
	if err != nil {
		return nil, err
	}
	return s.Stream(StreamID(id))
}

// AcceptStream waits for the next stream that the other end opens. It never returns one that was
// read or written before a restart, unless the service has set ResumeStreams: [Session.Status] lists
// those, and [Session.Stream] gets them back.
func (s *Session) AcceptStream(ctx context.Context) (*Stream, error) {
	accepted := &Stream{session: s.driver()}
	err := s.driver().Await(ctx, func(tx *driver.Tx) error {
		accepted.state = tx.Unaccepted()
		if accepted.state == nil || tx.Stopped() != nil {
			return cmp.Or(tx.Err(), driver.ErrWait)
		}
		accepted.resumed = driver.Used(accepted.state)
		accepted.fresh = !accepted.resumed
		accepted.fleeting = tx.Fleeting()
		tx.Accept(accepted.state)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return accepted, nil
}

// Stream returns the stream with that ID, or [ErrNoStream].
func (s *Session) Stream(id StreamID) (*Stream, error) {
	found := &Stream{session: s.driver()}
	s.locked(func(tx *driver.Tx) {
		found.state = tx.State(stream.ID(id))
		tx.TakeUp(stream.ID(id))
	})
	if found.state == nil {
		return nil, ErrNoStream
	}
	return found, nil
}

// Update calls fn once, and makes all that fn asked of the [Tx] happen as one atomic step. When
// it returns nil, the step is on this end's disk, and so is all that fn saw. If fn returns an
// error, nothing happens, and Update returns it once all that fn saw is saved. After any other error the step happened in full or not at all, and the
// records say which. An Update that changes nothing writes nothing.
//
// The session is locked while fn runs, so fn must be quick, and must use the session only
// through the Tx. Records can be changed even after the session has ended or failed.
func (s *Session) Update(ctx context.Context, fn func(*Tx) error) error {
	return s.driver().Update(ctx, func(tx *driver.Tx) error { return fn((*Tx)(tx)) })
}

// Status returns the session's state and its streams' progress.
func (s *Session) Status() Status {
	var status Status
	s.locked(func(tx *driver.Tx) { status = (*Tx)(tx).Status() })
	return status
}

// Changed returns a channel that is closed when next there may be news: bytes to read, bytes
// saved, room to write, a new stream or a new status. Take the channel first, then look, then wait.
func (s *Session) Changed() <-chan struct{} { return s.driver().News() }

// Err returns nil while the session can carry bytes, and afterwards an error that wraps one of
// [ErrEnded], [ErrFailed], [ErrClosed] and [ErrNotSaved].
func (s *Session) Err() error {
	_, err := s.driver().Try((*driver.Tx).Err)
	return err
}

// End ends the session for good, at both ends. It waits until the other end has saved all that
// was written and has agreed; the intake waits two minutes at most for that agreement. A service whose
// streams a crash would cut must also read it all, within a minute, and so must a source with no Dir, however long
// that takes. End fails if a crash, a reset or an early close at the other end has dropped anything that was written to a
// [Stream] before then, or by a [Tx] to a stream that it had closed. What any other application does with bytes
// that it has saved is its own affair.
// If ctx is done first, the ending goes on, and once the session has opened it outlasts a crash too.
// A service that no longer has the session cannot agree: see [ErrUnconfirmed]. A source should keep its folder until the
// state is [Ended], or the service keeps its seat.
func (s *Session) End(ctx context.Context) error {
	s.locked((*driver.Tx).End)
	return s.driver().Settle(ctx, func(tx *driver.Tx) error {
		status := tx.Status()
		stopped := tx.Stopped()
		switch {
		case status.Cause != session.Closed:
			return cmp.Or(tx.Err(), driver.ErrWait)
		case status.Reason != "":
			return fmt.Errorf("%w: %s", ErrFailed, status.Reason)
		case !status.Agreed && stopped != driver.ErrRetired:
			return cmp.Or(stopped, driver.ErrWait)
		}
		return nil
	})
}

// A sourceEnd is what a source's end of a session can do, and the intake's cannot.
type sourceEnd interface {
	Card() Card
	Charter() Charter
	Retired(Cell) bool
	HangUp()
	Redial()
	AllowDownload(size int64)
}

// Close lets go of a source's session: its memory, its connections and its folder. It sends
// nothing and saves nothing, exactly as a crash would, and wick.Dial resumes the session. At the
// intake the node holds the sessions, and Close does nothing.
func (s *Session) Close() error {
	end, ok := s.driver().End().(sourceEnd)
	if !ok {
		return nil
	}
	<-s.driver().Stop(ErrClosed)
	end.HangUp()
	return nil
}

// AllowDownload says that the person has agreed to receive size more bytes on bulk streams. A source with Fast pacing may then make the
// reply blocks for those as quickly as its link takes them, some ten times as quickly as otherwise. Call it once for each download, and again with
// what is left after the next Dial. It may be called within a step. With any other pacing, and at the intake, it does nothing.
// A negative size takes back so many bytes of what is left. Do that when a download is cancelled, or the service could still draw its blocks.
func (s *Session) AllowDownload(size int64) {
	if end, ok := s.driver().End().(sourceEnd); ok {
		end.AllowDownload(size)
	}
}

// NetworkChanged tells a source that its device has gone to another network, or has woken. It dials its gateways again at once, and sends
// again what may have been lost. Otherwise it takes up to 35 s to notice that its connections are dead. At the intake it does nothing.
func (s *Session) NetworkChanged() {
	if end, ok := s.driver().End().(sourceEnd); ok {
		end.Redial()
		s.driver().Kick()
	}
}
