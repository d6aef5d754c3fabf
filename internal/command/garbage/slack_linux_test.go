//go:build !cgo

package garbage

import (
	"context"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
)

func TestTimersAreSlackened(t *testing.T) {
	slackenTimers()
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack != int(timerSlack) {
		t.Errorf("the slack is %d ns: %v", slack, err)
	}
}

// Once the node is open, a thread may be stuck in a disk, and the whole process would wait for it.
func TestTimersAreSlackenedBeforeTheNodeOpens(t *testing.T) {
	syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, 1, 0)
	slack := func() int { return must.Get(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))(t) }
	ended, end := context.WithCancel(t.Context())
	end()
	Bound(ended, nil)
	if slack() != 1 {
		t.Error("every thread was stopped after the node had opened")
	}
	Opening(ended)()
	if slack() != int(timerSlack) {
		t.Errorf("the node opened with a slack of %d ns", slack())
	}
}
