//go:build darwin || dragonfly || freebsd || netbsd || openbsd

package terminal

import "golang.org/x/sys/unix"

const (
	getMode         = unix.TIOCGETA
	setMode         = unix.TIOCSETA
	flushAndSetMode = unix.TIOCSETAF
	noKey           = 0xff
)
