package terminal

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

func TestAPasteThatIsUnderWayEndsWithTheProgram(t *testing.T) {
	for _, marks := range [][2]string{{"\x1b[200~", "\x1b[201~"}, {}} {
		keyboard, keys := pseudoTerminal(t)
		go io.Copy(io.Discard, keys)
		waiting := func() int { return must.Get(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCINQ))(t) }
		s, restore, err := newScreen(keyboard, keyboard)
		must.Succeed(t, err)
		must.Get(keys.WriteString(marks[0] + "first\r"))(t)
		<-s.next()
		s.taken()
		rest := strings.Repeat("I am Ada\r", 100) + marks[1]
		must.Get(keys.WriteString(rest))(t)
		testnet.Eventually(t, "the terminal to have the rest", func() bool { return waiting() == len(rest) })
		restore()
		if n := waiting(); n > 0 {
			t.Errorf("with the marks %q, the shell is left %d bytes", marks, n)
		}
	}
}

func TestTheTerminalMarksPastesOnlyWhileTheProgramRuns(t *testing.T) {
	keyboard, keys := pseudoTerminal(t)
	_, restore, err := newScreen(keyboard, io.Discard)
	must.Succeed(t, err)
	restore()
	shown := must.Get(bufio.NewReader(keys).ReadString('\n'))(t)
	if strings.TrimSpace(shown) != "\x1b[?2004h\x1b[?2004l" {
		t.Errorf("the terminal was sent %q", shown)
	}
}
