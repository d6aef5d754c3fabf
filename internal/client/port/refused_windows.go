package port

import "golang.org/x/sys/windows"

// errRefused is the system's error for a port at which nobody listens.
const errRefused = windows.WSAECONNREFUSED
