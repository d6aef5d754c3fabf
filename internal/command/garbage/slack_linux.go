package garbage

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. For some milliseconds after each wake-up of the process,
// Go's monitor sleeps for 20 µs at a time, which was half of an intake node's switches. Go's own timers are no finer than this.
const timerSlack = time.Millisecond

// slackenTimers applies to every thread, now and later. A program that links C is left as it is.
// The whole process waits until each thread has answered, so call it before any can be stuck in a disk.
func slackenTimers() {
	syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
