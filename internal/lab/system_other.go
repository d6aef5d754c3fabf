//go:build !linux

package lab

import "syscall"

// childAttributes keep Ctrl-C from reaching a child first and passing for a
// crash. Only Linux can also end the children of a lab that was killed.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func loopback() string { return "127.0.0.1" }
