//go:build !linux

package lab

func loopback() string { return "127.0.0.1" }
