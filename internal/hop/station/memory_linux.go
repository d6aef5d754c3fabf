package station

import (
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// usableMemory returns the machine's memory in bytes, or GOMEMLIMIT if that is less.
func usableMemory() uint64 {
	var machine unix.Sysinfo_t
	unix.Sysinfo(&machine) // fails only on a bad argument
	limit := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(limit)
	return min(uint64(machine.Totalram)*uint64(machine.Unit), limit[0].Value.Uint64())
}
