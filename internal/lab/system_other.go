//go:build !linux

package lab

import "errors"

// allowedCPUs needs Linux. With none, no machine is parted.
func allowedCPUs() []int { return nil }

func keepTo([]int) error { return errors.ErrUnsupported }
