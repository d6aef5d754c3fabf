package child

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// attributes make the kernel end a child, even a paused one, when its parent ends in any way. A
// process group of its own keeps Ctrl-C from reaching it first and passing for a crash.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// RunApart runs a program to its end in namespaces of its own, and returns all that it prints. So its
// addresses, mounts and processes touch nothing else, and all go when it does. It needs root.
func RunApart(ctx context.Context, env []string, program string, args ...string) ([]byte, error) {
	runtime.LockOSThread() // as in Process.live
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	return cmd.CombinedOutput()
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
