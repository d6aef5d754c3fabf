package wick

import (
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/protocol/driver"
)

// Test for these with [errors.Is]: most are returned wrapped, with the detail.
var (
	// ErrRefused means that the service is at its limit of sessions, and kept nothing of this one.
	ErrRefused = driver.ErrRefused
	// ErrFailed means that the session is over for good, and that bytes not yet reported saved
	// may never arrive. Its records can still be read and changed.
	ErrFailed = driver.ErrFailed
	// ErrEnded means that the session was ended in good order, and carries nothing more.
	ErrEnded = driver.ErrEnded
	// ErrClosed means that this Session or Stream value can no longer be used. The session itself
	// lives on: in the source's folder, or on the intake node that has taken it over.
	ErrClosed = driver.ErrClosed
	// ErrNotSaved means that a disk failed or is full. Nothing unsaved was acknowledged, and the
	// last Update either happened in full or did not. To find out, a source closes the session and
	// dials again; the intake loads it again by itself.
	ErrNotSaved = driver.ErrNotSaved
	// ErrNoRoom means that a [Tx] asked for more than there is room for now: see
	// [StreamStatus.Room]. Try again after [Session.Changed].
	ErrNoRoom = driver.ErrNoRoom
	// ErrNoStream means that the stream is finished and forgotten, or never was.
	ErrNoStream = driver.ErrNoStream
	// ErrReset means that one of the ends abandoned the stream.
	ErrReset = driver.ErrReset
	// ErrWrongKey means that the folder was made with another key.
	ErrWrongKey = folder.ErrWrongKey
	// ErrDamaged means that the folder can no longer be read, with any key: see [Erase].
	ErrDamaged = folder.ErrDamaged
	// ErrNewer means that a folder, a file or the other end is from a later release. Nothing is wrong
	// with it, and nothing was changed: upgrade the program.
	ErrNewer = version.ErrNewer
)
