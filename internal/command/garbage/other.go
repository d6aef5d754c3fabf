//go:build !linux

package garbage

import "context"

// hugePages needs Linux, as nodes do.
func hugePages(context.Context) {}

func slackenTimers() {}

func hugeCode() {}
