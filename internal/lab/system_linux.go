package lab

import (
	"fmt"
	"math/rand/v2"
	"syscall"
)

// childAttributes make the kernel end a child, even a paused one, when the lab
// ends in any way. A process group of its own keeps Ctrl-C from reaching it
// first and passing for a crash.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// loopback picks an address for one run, so that several can share a machine.
func loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}
