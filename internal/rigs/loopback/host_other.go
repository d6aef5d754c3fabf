//go:build !linux

package loopback

// NewHost returns the one loopback host that other systems are sure to have. Runs there cannot share a machine.
func NewHost() string { return "127.0.0.1" }
