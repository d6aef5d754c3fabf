//go:build !linux

package garbage

import (
	"context"
	"time"
)

// hugePages needs Linux, as nodes do.
func hugePages(context.Context, int, time.Duration) {}

func slackenTimers() {}

func hugeCode() {}
