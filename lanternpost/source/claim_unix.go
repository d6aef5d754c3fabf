//go:build unix

package source

import (
	"os"
	"syscall"
)

// tryClaim locks the folder itself, which needs no room.
func tryClaim(dir string) (release func(), err error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		if err == syscall.EWOULDBLOCK {
			return nil, errInUse
		}
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	// A holder may have removed the folder on its way out.
	held, _ := f.Stat()
	if now, err := os.Stat(dir); os.IsNotExist(err) || err == nil && held != nil && !os.SameFile(held, now) {
		f.Close()
		return nil, errInUse
	}
	return func() { f.Close() }, nil
}
