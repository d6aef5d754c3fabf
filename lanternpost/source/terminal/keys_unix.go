//go:build unix

package terminal

import (
	"os"

	"golang.org/x/sys/unix"
)

// shareTerminal undoes those parts of raw mode that would harm the program at the other end of a pipe:
// its lines still begin at the edge, and Ctrl-C still interrupts both.
func shareTerminal(keyboard *os.File) error {
	mode, err := unix.IoctlGetTermios(int(keyboard.Fd()), getMode)
	if err != nil {
		return err
	}
	mode.Oflag |= unix.OPOST
	mode.Lflag |= unix.ISIG
	mode.Cc[unix.VSUSP] = noKey // a shell would give the line back to the kernel
	mode.Cc[unix.VQUIT] = noKey
	return unix.IoctlSetTermios(int(keyboard.Fd()), setMode, mode)
}

// openDisplay returns the way to write to a keyboard's terminal.
func openDisplay(keyboard *os.File) (*os.File, error) {
	if _, err := keyboard.Write(nil); err == nil {
		return keyboard, nil
	}
	return os.OpenFile("/dev/tty", os.O_WRONLY, 0)
}

// flushInput drops the keys that nothing has read.
func flushInput(keyboard *os.File) {
	if mode, err := unix.IoctlGetTermios(int(keyboard.Fd()), getMode); err == nil {
		unix.IoctlSetTermios(int(keyboard.Fd()), flushAndSetMode, mode)
	}
}
