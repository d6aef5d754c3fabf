package wick

import (
	"errors"
	"fmt"
	"net"
)

// Test for these with [errors.Is]: most are returned wrapped, with the detail.
var (
	// ErrRefused means that the service is at its limit of sessions, and kept nothing of this one.
	ErrRefused = errors.New("the service is full: try again later")
	// ErrFailed means that the session is over for good, and that bytes not yet reported saved
	// may never arrive. Its records can still be read and changed.
	ErrFailed = errors.New("the session has failed: open a new one")
	// ErrEnded means that the session was ended in good order, and carries nothing more.
	ErrEnded = errors.New("the session has ended: open a new one")
	// ErrClosed means that this Session or Stream value can no longer be used. The session itself
	// lives on: in the source's folder, or on the intake node that has taken it over.
	ErrClosed = fmt.Errorf("the session or stream is closed here: %w", net.ErrClosed)
	// ErrNotSaved means that a disk failed or is full. Nothing unsaved was acknowledged, and the
	// last Update either happened in full or did not. Close the session and Dial again to find out.
	ErrNotSaved = errors.New("the session could not be saved: check the disk, then resume it")
	// ErrNoRoom means that a [Tx] asked for more than there is room for now: see
	// [StreamStatus.Room]. Try again after [Session.Changed].
	ErrNoRoom = errors.New("no room until the other end has taken more: wait and try again")
	// ErrNoStream means that the stream is finished and forgotten, or never was.
	ErrNoStream = errors.New("no such stream")
	// ErrReset means that one of the ends abandoned the stream.
	ErrReset = errors.New("the stream was reset")
	// ErrWrongKey means that the folder was made with another key.
	ErrWrongKey = errors.New("the key does not open this folder: check the key")
)
