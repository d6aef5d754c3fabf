//go:build !linux

package link

import "net"

func tune(net.Conn) {}

func tryWrite(net.Conn, []byte) int { return 0 }
