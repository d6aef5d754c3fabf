//go:build unix

package source

import (
	"os"
	"syscall"
)

// tryClaim locks the folder itself, which needs no room. A disk that has no such locks keeps nobody out.
func tryClaim(dir string) (release func(), taken bool) {
	f, err := os.Open(dir)
	if err != nil {
		return func() {}, false
	}
	if syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK {
		f.Close()
		return nil, true
	}
	return func() { f.Close() }, false
}
