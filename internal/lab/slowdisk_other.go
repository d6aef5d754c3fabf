//go:build !linux

package lab

import (
	"errors"
	"time"
)

type slowDisk struct{}

func (*slowDisk) set(time.Duration) error { return errors.New("a slow disk needs Linux") }
