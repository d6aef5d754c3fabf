//go:build !linux

package volatile

import "time"

// put keeps nothing, since only Linux is asked.
func put(string, []byte) {}

func get(string) ([]byte, time.Duration) { return nil, 0 }
