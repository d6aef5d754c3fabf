//go:build !linux

package volatile

import "time"

// Put keeps nothing, since only Linux is asked.
func Put(string, []byte) {}

// Get returns nothing.
func Get(string) ([]byte, time.Duration) { return nil, 0 }
