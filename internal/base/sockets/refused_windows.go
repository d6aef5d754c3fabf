package sockets

import "golang.org/x/sys/windows"

// ErrRefused is the system's error for a port at which nobody listens.
const ErrRefused = windows.WSAECONNREFUSED
