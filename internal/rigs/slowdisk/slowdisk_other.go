//go:build !linux

package slowdisk

import (
	"errors"
	"time"
)

type Disk struct{}

func (*Disk) Set(time.Duration) error { return errors.New("a slow disk needs Linux") }
