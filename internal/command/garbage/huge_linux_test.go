package garbage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"example.org/wick/internal/rigs/must"
)

func residentPages(t *testing.T) (pages int) {
	var size int
	must.Get(fmt.Sscan(string(must.Get(os.ReadFile("/proc/self/statm"))(t)), &size, &pages))(t)
	return pages
}

func TestTheHeapAsksForHugePagesAndTakesNoMemoryForThat(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages:", err)
	}
	const size = 512 << 20
	before := residentPages(t)
	hugeHeap(size)
	if grown := (residentPages(t) - before) * os.Getpagesize(); grown > size/4 {
		t.Errorf("the process has grown by %d MiB", grown>>20)
	}
	later := make([]byte, size/4)
	defer runtime.KeepAlive(later)
	from, _ := mappingOf(uintptr(unsafe.Pointer(&later[len(later)-1])))
	_, mapping, _ := strings.Cut(string(must.Get(os.ReadFile("/proc/self/smaps"))(t)), fmt.Sprintf("\n%x-", from))
	_, flags, _ := strings.Cut(mapping, "VmFlags:")
	flags, _, _ = strings.Cut(flags, "\n")
	if !strings.Contains(flags, " hg") {
		t.Errorf("a later allocation is in a mapping with the flags%s", flags)
	}
}
