//go:build !windows

package sockets

import "syscall"

// ErrRefused is the system's error for a port at which nobody listens.
const ErrRefused = syscall.ECONNREFUSED
