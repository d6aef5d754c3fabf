package garbage

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// hugeCode has the kernel back the program's instructions with huge pages, if it can. A node runs few of them in a row.
func hugeCode() {
	from, to := mappingOf(reflect.ValueOf(hugeCode).Pointer())
	unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
}

func mappingOf(address uintptr) (from, to uintptr) {
	mappings, _ := os.ReadFile("/proc/self/maps") // without it the pages stay small
	for line := range strings.Lines(string(mappings)) {
		fmt.Sscanf(line, "%x-%x", &from, &to)
		if from <= address && address < to {
			return from, to
		}
	}
	return 0, 0
}
