//go:build !linux

package forward

// queued cannot tell here.
func (*socket) queued() int { return 0 }
