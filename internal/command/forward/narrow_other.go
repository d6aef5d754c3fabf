//go:build !linux

package forward

import "syscall"

// narrow leaves the buffers as they are here.
func narrow(syscall.RawConn, int) error { return nil }
