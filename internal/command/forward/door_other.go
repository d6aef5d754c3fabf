//go:build !linux

package forward

import "net"

// Only Linux is asked to stop answering handshakes before the listener is closed.
func shutDoor(*net.TCPListener) bool    { return false }
func mayHaveMore(*net.TCPListener) bool { return false }
