package virtual

import (
	"time"
	"unsafe"
)

// Suspended returns what [time.Now] gives after a machine has slept from an instant: only the time of day has moved.
func Suspended(from time.Time, sleep time.Duration) time.Time {
	woke := from.Add(sleep)
	(*struct {
		wall      uint64
		monotonic int64
	})(unsafe.Pointer(&woke)).monotonic -= int64(sleep)
	return woke
}
