//go:build !windows

package port

import "syscall"

// errRefused is the system's error for a port at which nobody listens.
const errRefused = syscall.ECONNREFUSED
