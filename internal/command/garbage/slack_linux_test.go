//go:build !cgo

package garbage

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTimersAreSlackened(t *testing.T) {
	slackenTimers()
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack != int(timerSlack) {
		t.Errorf("the slack is %d ns: %v", slack, err)
	}
}
