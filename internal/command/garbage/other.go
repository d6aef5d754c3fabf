//go:build !linux

package garbage

// hugeHeap needs Linux, as nodes do.
func hugeHeap(int64) {}

func slackenTimers() {}

func hugeCode() {}
