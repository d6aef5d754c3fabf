//go:build !linux

package porch

import "net"

func hasHungUp(net.Conn) bool { return false }
