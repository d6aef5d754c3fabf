package api

import (
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/protocol/driver"
)

// These are the errors of a session, at either end. Package wick has the same, and says what each means.
var (
	ErrRefused     = driver.ErrRefused
	ErrFailed      = driver.ErrFailed
	ErrUnconfirmed = driver.ErrUnconfirmed
	ErrEnded       = driver.ErrEnded
	ErrClosed      = driver.ErrClosed
	ErrNotSaved    = driver.ErrNotSaved
	ErrNoRoom      = driver.ErrNoRoom
	ErrNoStream    = driver.ErrNoStream
	ErrReset       = driver.ErrReset
	ErrNewer       = version.ErrNewer
)
