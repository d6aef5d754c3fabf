//go:build !linux

package link

import "net"

func tune(net.Conn) {}

func read(c net.Conn, p []byte) (int, error) { return c.Read(p) }

func tryWrite(net.Conn, []byte) int { return 0 }
