package poller

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/sockets"
)

// A Ticker paces the goroutine that polls. It is a timer of the kernel's, read
// like a socket, and costs one wake-up a tick. One of the runtime's costs four:
// it is slept for in two parts, and rouses the monitor thread as well.
type Ticker struct {
	file *os.File
	conn syscall.RawConn
}

// NewTicker returns a Ticker that is running.
func NewTicker(period time.Duration) (*Ticker, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd: %w", err)
	}
	t := &Ticker{file: os.NewFile(uintptr(fd), "ticker")}
	every := unix.NsecToTimespec(int64(period))
	err = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil)
	if err == nil {
		t.conn, err = t.file.SyscallConn()
	}
	if err != nil {
		t.Close()
		return nil, fmt.Errorf("timerfd: %w", err)
	}
	return t, nil
}

// Wait returns at the next tick, or at once if one has passed since the last call.
func (t *Ticker) Wait() {
	t.conn.Read(func(fd uintptr) bool {
		var ticks [8]byte
		n, _ := sockets.Raw(unix.SYS_READ, int(fd), ticks[:])
		return n > 0
	})
}

// Close stops the Ticker.
func (t *Ticker) Close() { t.file.Close() }
