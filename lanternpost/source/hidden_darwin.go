package source

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

func markedHidden(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Flags&unix.UF_HIDDEN != 0
}
