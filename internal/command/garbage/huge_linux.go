package garbage

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// hugeHeap has the kernel back the next so many bytes of the heap with huge pages, each as it is first used. A node's
// work is spread over all its heap, and on a virtual machine a small page's address is dear to find: see journal/cheap-backlog.md.
//
// The runtime maps the heap as that grows, which would drop any advice. So the heap is grown first, and left untouched.
func hugeHeap(size int64) {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const piece = 4 << 20 // small, since one that reaches into used memory is cleared
	for range size / piece {
		unix.Madvise(make([]byte, piece), unix.MADV_HUGEPAGE) // without it the pages stay small
	}
}
