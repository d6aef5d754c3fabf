package known

import (
	"os"
	"time"
)

// Soon reports whether ok comes true. While its test is marked that is not expected, so it waits only briefly.
// Once the mark is off, it waits long enough for a busy machine.
func Soon(ok func() bool) bool {
	patience := 2 * time.Minute
	if os.Getenv(string(inside)) != "" {
		patience = 5 * time.Second
	}
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
