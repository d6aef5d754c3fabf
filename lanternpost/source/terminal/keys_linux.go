package terminal

import "golang.org/x/sys/unix"

const (
	getMode         = unix.TCGETS
	setMode         = unix.TCSETS
	flushAndSetMode = unix.TCSETSF
	noKey           = 0
)
