package terminal

import (
	"os"

	"golang.org/x/sys/windows"
)

// shareTerminal has Ctrl-C still interrupt this program, and the one at the other end of a pipe.
func shareTerminal(keyboard *os.File) error {
	var mode uint32
	if err := windows.GetConsoleMode(windows.Handle(keyboard.Fd()), &mode); err != nil {
		return err
	}
	return windows.SetConsoleMode(windows.Handle(keyboard.Fd()), mode|windows.ENABLE_PROCESSED_INPUT)
}

// openDisplay returns the way to write to a keyboard's terminal.
func openDisplay(*os.File) (*os.File, error) { return os.OpenFile("CONOUT$", os.O_RDWR, 0) }

// flushInput drops the keys that nothing has read.
func flushInput(keyboard *os.File) { windows.FlushConsoleInputBuffer(windows.Handle(keyboard.Fd())) }
