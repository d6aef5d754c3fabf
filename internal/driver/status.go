package driver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/session"
	"example.org/wick/internal/stream"
)

// Status is a session at one instant, but for its streams.
type Status struct {
	Condition
	Cause   session.Cause
	Reason  string // empty unless bytes may have been lost
	Closing bool
	Agreed  bool
	Heard   time.Time
	Stock   int
}

// Status returns the session's status.
func (tx *Tx) Status() Status {
	s, m := tx.s, tx.s.machine
	status := Status{tx.condition(), tx.cause(), "", m.Closing(), m.Agreed(), m.Heard(), m.Stock()}
	switch {
	case status.Cause > session.Closed:
		status.Reason = cmp.Or(tx.reason, s.reason, status.Cause.String())
	case status.Cause == session.Closed && (status.Unsaid || Unsaid(s.streams)):
		status.Reason = "the other end left before all that was written had been delivered"
	}
	return status
}

// Unsaid reports whether some bytes that the other end would have read have not been delivered.
func Unsaid(streams *stream.Mux) bool {
	return slices.ContainsFunc(streams.Streams(), func(st *stream.Stream) bool {
		p := st.Status()
		return p.Acked < p.Written && !p.Refused && !p.Reset
	})
}

func (tx *Tx) cause() session.Cause {
	if tx.aborted {
		return session.Aborted
	}
	return tx.s.machine.Cause()
}

// Err returns why the session can carry no more bytes, or nil.
func (tx *Tx) Err() error {
	switch tx.cause() {
	case session.Running:
		return tx.s.stopped
	case session.Closed:
		return ErrEnded
	case session.Refused:
		return ErrRefused
	}
	return fmt.Errorf("%w (%s): open a new one", ErrFailed, tx.Status().Reason)
}

// Stopped returns why the session can no longer be changed here, or nil.
func (tx *Tx) Stopped() error { return tx.s.stopped }

// Crowded returns [ErrWait] if too much is waiting to be saved.
func (tx *Tx) Crowded() error {
	if tx.s.unsavedSize > maxUnsaved && tx.s.stopped == nil {
		return ErrWait
	}
	return nil
}

// writable returns why nothing new can be started, or nil.
func (tx *Tx) writable() error {
	if err := tx.Err(); err != nil || !tx.s.machine.Closing() {
		return err
	}
	return ErrEnded
}

// End ends the session once all that was written has been delivered.
func (tx *Tx) End() {
	if tx.writable() == nil {
		tx.ops = append(tx.ops, tx.s.machine.Close)
	}
}

// Abort fails the session.
func (tx *Tx) Abort(reason string) {
	if tx.cause() == session.Running {
		tx.aborted, tx.reason = true, reason
		tx.ops = append(tx.ops, tx.s.machine.Abort, func() { tx.s.reason = reason })
	}
}

// Unaccepted returns the first stream of the other end's that has not been accepted, or nil.
func (tx *Tx) Unaccepted() *stream.Stream {
	for _, st := range tx.s.streams.Streams() {
		if !tx.Local(st.ID()) && st.ID() >= tx.s.accepted[class(st.ID().Bulk())] && !st.Status().Stopped {
			return st
		}
	}
	return nil
}

// Accept notes that a stream has been given to the application. Unlike the rest of a step, it
// takes effect at once and is not saved.
func (tx *Tx) Accept(id stream.ID) { tx.s.accepted[class(id.Bulk())] = id + 1 }

// Local reports whether this end opened the stream.
func (tx *Tx) Local(id stream.ID) bool {
	next, _ := tx.s.streams.Next(false)
	return id.Opener() == next.Opener()
}

// State returns an unfinished stream's state, or nil. It may be read in any later step.
func (tx *Tx) State(id stream.ID) *stream.Stream { return tx.s.streams.Stream(id) }

func class(bulk bool) int {
	if bulk {
		return 1
	}
	return 0
}
