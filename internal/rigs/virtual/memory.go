package virtual

import (
	"bytes"
	"sync"
	"time"

	"example.org/wick/internal/base/volatile"
)

// swapMemory keeps package volatile's values in this process, where they age by its clock.
func swapMemory() {
	type kept struct {
		value []byte
		since time.Time
	}
	var all sync.Map
	volatile.Put = func(name string, value []byte) { all.Store(name, kept{bytes.Clone(value), time.Now()}) }
	volatile.Get = func(name string) ([]byte, time.Duration) {
		if k, found := all.Load(name); found {
			return k.(kept).value, time.Since(k.(kept).since)
		}
		return nil, 0
	}
}
