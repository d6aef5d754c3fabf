package driver

import (
	"errors"
	"fmt"
	"net"
)

// ErrWait is how a step says that it cannot be taken yet.
var ErrWait = errors.New("not yet")

// ErrRetired is why a session stops at the intake once the protocol and the application are done with it.
var ErrRetired = fmt.Errorf("%w: it is over, so reach its records with Call", ErrClosed)

// errOpening refuses a stream that there is no session to keep yet. It is waited out like any other want of room.
var errOpening = fmt.Errorf("the session is still opening, so there is %w", ErrNoRoom)

// Package wick exports these, and says what they mean.
var (
	ErrRefused     = errors.New("the service is full: try again later")
	ErrFailed      = errors.New("the session has failed")
	ErrUnconfirmed = errors.New("its end is unconfirmed: the service no longer has the session, and cannot say whether all that was sent arrived")
	ErrEnded       = errors.New("the session has ended: open a new one")
	ErrClosed      = fmt.Errorf("the session or stream is closed here: %w", net.ErrClosed)
	ErrNotSaved    = errors.New("the session could not be saved")
	ErrNoRoom      = errors.New("no room until the other end has taken more: wait and try again")
	ErrNoStream    = errors.New("no such stream")
	ErrReset       = errors.New("the stream was reset")
)
