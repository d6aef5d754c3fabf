// Package slowdisk slows the syncs of a process, for tests and the lab.
package slowdisk

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Disk holds up each fsync and fdatasync of this process. It has the kernel stop them, with a
// seccomp filter, so it reaches etcd's too, and the code under test needs no hook. It needs Linux 5.19.
type Disk struct {
	delay  atomic.Int64
	filter sync.Once
	watch  atomic.Pointer[func(path string)]
}

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	stoppedCall struct {
		id   uint64
		_    [24]byte
		args [6]uint64
	}
	verdictOnCall struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// Set makes each sync take so much longer from now on. Until it is first called, syncs cost what they always do.
func (d *Disk) Set(delay time.Duration) (err error) {
	d.delay.Store(int64(delay))
	d.filter.Do(func() {
		var listener uintptr
		listener, err = stopSyncs()
		if err == nil {
			go d.serve(listener)
		}
	})
	return err
}

// Synced runs fn, and returns the files and folders that this process has synced meanwhile, in order.
func (d *Disk) Synced(fn func()) ([]os.FileInfo, error) {
	if err := d.Set(0); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var synced []os.FileInfo
	watch := func(path string) {
		mu.Lock()
		defer mu.Unlock()
		if info, err := os.Stat(path); err == nil {
			synced = append(synced, info)
		}
	}
	d.watch.Store(&watch)
	defer d.watch.Store(nil)
	fn()
	mu.Lock()
	defer mu.Unlock()
	return synced, nil
}

// Among reports whether the file or folder at path is one of those that were synced, under any name.
func Among(synced []os.FileInfo, path string) bool {
	info, err := os.Stat(path)
	return err == nil && slices.ContainsFunc(synced, func(one os.FileInfo) bool { return os.SameFile(one, info) })
}

// stopSyncs installs the filter on every thread, and returns the descriptor on which stopped calls are announced.
func stopSyncs() (listener uintptr, err error) {
	const isCall = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: isCall, K: unix.SYS_FSYNC, Jt: 2},
		{Code: isCall, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without the last flag, a signal would begin a call's wait again.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV

	runtime.LockOSThread() // both calls must come from one thread
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("a slow disk needs seccomp, and Linux 5.19 or later: %w", errno)
	}
	return listener, nil
}

// serve lets each stopped call go on after the delay, for as long as the process lives.
func (d *Disk) serve(listener uintptr) {
	for {
		var call stoppedCall
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
		switch errno {
		case 0:
			if watch := d.watch.Load(); watch != nil {
				(*watch)(fmt.Sprint("/proc/self/fd/", call.args[0]))
			}
			time.AfterFunc(time.Duration(d.delay.Load()), func() {
				verdict := verdictOnCall{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
				// It fails only if the caller has been killed.
				unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&verdict)))
			})
		case unix.EINTR, unix.ENOENT: // a signal reached this thread, or the caller's, which calls again
		default:
			slog.Error("the slow disk has stopped for good", "error", errno)
			return
		}
	}
}
