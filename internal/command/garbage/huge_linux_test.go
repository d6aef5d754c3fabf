package garbage

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
)

// What the runtime has given back must stay given back, or a node would never shrink.
func TestOnlyWhatIsNearlyAllInMemoryBecomesAHugePage(t *testing.T) {
	memory := must.Get(unix.Mmap(-1, 0, 5*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))(t)
	defer unix.Munmap(memory)
	memory = memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePage:]
	dense := memory[:hugePage]
	sparse := memory[hugePage : 2*hugePage]
	probe := memory[2*hugePage : 3*hugePage]
	page := os.Getpagesize()
	for stretch, absent := range map[*byte]int{&dense[0]: page, &sparse[0]: hugePage / 2, &probe[0]: page} {
		all := unsafe.Slice(stretch, hugePage)
		copy(all, bytes.Repeat([]byte{1}, hugePage))
		must.Succeed(t, unix.Madvise(all[:absent], unix.MADV_DONTNEED))
	}
	if err := unix.Madvise(probe, unix.MADV_COLLAPSE); err != nil {
		t.Skip("the kernel gives no huge page:", err)
	}
	start := uintptr(unsafe.Pointer(&memory[0]))
	firstPageIsPresent := func(at uintptr) bool {
		var present [1]byte
		unix.Syscall(unix.SYS_MINCORE, at, 1, uintptr(unsafe.Pointer(&present[0])))
		return present[0] != 0
	}
	gather(start, hugePage)
	if firstPageIsPresent(start + hugePage) {
		t.Error("a stretch that was half given back is all in memory again")
	}
	if !firstPageIsPresent(start) {
		t.Skip("the kernel had no second huge page")
	}
}
