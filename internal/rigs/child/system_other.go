//go:build !linux

package child

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// attributes keep Ctrl-C from reaching a child first and passing for a crash. Only Linux can also
// end the children of a parent that was killed.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func awaitPause(pid int) error {
	_, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil)
	return err
}

// ProcessorTime needs Linux.
func ProcessorTime(int) (time.Duration, error) {
	return 0, errors.New("only on Linux can another process's processor time be read")
}

// RunApart needs Linux too.
func RunApart(context.Context, []string, string, ...string) ([]byte, error) {
	return nil, errors.New("only on Linux can a program be given a network of its own")
}
