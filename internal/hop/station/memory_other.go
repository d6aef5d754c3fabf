//go:build !linux

package station

// usableMemory does not matter here, since nodes run only on Linux.
func usableMemory() uint64 { return 0 }
