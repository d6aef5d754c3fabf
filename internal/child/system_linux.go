package child

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// attributes make the kernel end a child, even a paused one, when its parent ends in any way. A
// process group of its own keeps Ctrl-C from reaching it first and passing for a crash.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitPause also returns if the process ends, and leaves it to be reaped.
func awaitPause(pid int) error {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

// ProcessorTime returns the user and system time of all of a process's threads, from the clock that
// clock_getcpuclockid(3) names.
func ProcessorTime(pid int) (time.Duration, error) {
	const scheduled = 2
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduled), &t)
	return time.Duration(t.Nano()), err
}
