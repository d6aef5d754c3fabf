package garbage

import (
	"bytes"
	"context"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/when"
)

const hugePage = 2 << 20

// hugePages has the kernel back the heap with huge pages until ctx ends, unless GODEBUG has disablethp=1.
// It is only for a node that does not serve yet, since that locks the process's memory for up to seconds.
func hugePages(ctx context.Context) {
	heap := uintptr(unsafe.Pointer(unsafe.SliceData(inTheHeap))) &^ (hugePage - 1)
	for {
		select {
		case <-when.Beat(lookEvery):
		case <-ctx.Done():
			return
		}
		gather(heap, hugePage)
		gather(heap-hugePage, -hugePage)
	}
}

var inTheHeap = make([]byte, os.Getpagesize())

// gather goes from start to the end of what is mapped, or until the kernel has no huge page to spare.
// It takes only stretches that are all in memory but for a sixteenth, so that the process can shrink.
func gather(start uintptr, step int) {
	present := make([]byte, hugePage/os.Getpagesize())
	for at := start; ; at += uintptr(step) {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&present[0])))
		if errno != 0 {
			return
		}
		if bytes.Count(present, []byte{0}) > len(present)/16 {
			continue
		}
		_, _, errno = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
		if errno == unix.ENOMEM {
			return
		}
	}
}
