//go:build unix

package source

import (
	"os"
	"syscall"
)

// tryClaim locks the folder itself, which needs no room. A disk that has no such locks keeps nobody out.
func tryClaim(dir string, made bool) (release func(), taken bool) {
	f, err := os.Open(dir)
	if err != nil {
		return func() {}, made && os.IsNotExist(err)
	}
	if syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK {
		f.Close()
		return nil, true
	}
	// A holder may have removed the folder on its way out.
	held, _ := f.Stat()
	if now, err := os.Stat(dir); os.IsNotExist(err) || err == nil && held != nil && !os.SameFile(held, now) {
		f.Close()
		return nil, true
	}
	return func() { f.Close() }, false
}
