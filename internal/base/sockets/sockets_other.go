//go:build !linux

package sockets

import "net"

func Tune(net.Conn) {}

func Watch(net.Conn) {}

func Read(c net.Conn, p []byte) (int, error) { return c.Read(p) }

func TryWrite(net.Conn, []byte) int { return 0 }
