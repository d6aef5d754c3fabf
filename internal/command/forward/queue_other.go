//go:build !linux

package forward

// undelivered cannot tell here.
func (*socket) undelivered() bool { return false }
