package when

import (
	"runtime"
	"time"
)

// A Timer has the methods of a [time.Timer].
type Timer interface {
	Reset(time.Duration) bool
	Stop() bool
}

// Timers are a crowd's own, in place of [AfterFunc].
type Timers interface {
	AfterFunc(time.Duration, func()) Timer
}

// AfterFunc is [time.AfterFunc] for a timer of which a process has thousands. Go runs what timers start before what sockets wake.
// In a process that cannot keep up, some timers would so take every turn, and no socket be read for many seconds. Here f queues like the rest.
func AfterFunc(d time.Duration, f func()) Timer {
	return time.AfterFunc(d, func() {
		runtime.Gosched()
		f()
	})
}
