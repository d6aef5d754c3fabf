package terminal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// pseudoTerminal returns a program's input, and where to type.
func pseudoTerminal(t *testing.T) (keyboard, keys *os.File) {
	keys, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no pseudo-terminals here:", err)
	}
	t.Cleanup(func() { keys.Close() })
	must.Succeed(t, unix.IoctlSetPointerInt(int(keys.Fd()), unix.TIOCSPTLCK, 0))
	number := must.Get(unix.IoctlGetUint32(int(keys.Fd()), unix.TIOCGPTN))(t)
	keyboard = must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))(t)
	t.Cleanup(func() { keyboard.Close() })
	go io.Copy(io.Discard, keys) // the echo
	return keyboard, keys
}

// teed returns a screen as in `lanternpost chat | tee log`, where the kernel edits the line, and where to type.
func teed(t *testing.T) (s *screen, keys *os.File) {
	keyboard, keys := pseudoTerminal(t)
	s, restore := newScreen(keyboard, io.Discard)
	t.Cleanup(restore)
	return s, keys
}

func TestALineThatTheKernelCutIsNotSent(t *testing.T) {
	s, keys := teed(t)
	for _, size := range []int{4000, 5400, 10} {
		must.Get(keys.WriteString(strings.Repeat("x", size) + "\n"))(t)
		got := <-s.next()
		s.taken()
		if got.err != nil || got.cut == (len(got.text) == size) {
			t.Fatalf("of %d bytes came %d, with cut %v and %v", size, len(got.text), got.cut, got.err)
		}
		if got.cut && (&terminal{screen: s}).hear(t.Context(), nil, nil, got) == nil {
			t.Error("that is no error, though nobody may see the output")
		}
	}
}

// pasteAndRubOut pastes more than the kernel takes, and then presses Backspace n times.
func pasteAndRubOut(t *testing.T, n int) {
	const size = 5400
	s, keys := teed(t)
	must.Get(keys.WriteString(strings.Repeat("x", size) + strings.Repeat("\x7f", n) + "\n"))(t)
	if got := <-s.next(); !got.cut && len(got.text) != size-n {
		t.Errorf("of %d bytes, %d would be sent", size-n, len(got.text))
	}
}

func TestACutLineWhoseLastWordsAreRubbedOutIsNotSent(t *testing.T) { pasteAndRubOut(t, 80) }

func TestACutLineOfWhichMuchIsRubbedOutIsNotSent(t *testing.T) {
	if known.Bug(t, 160) {
		return
	}
	pasteAndRubOut(t, 500)
}

func TestTheRestOfAPasteIsNotLeftForTheShell(t *testing.T) {
	t.Parallel()
	keyboard, keys := pseudoTerminal(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	client := source.New(t.TempDir(), r.Network)
	codename := lanternpost.NewCodename()
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: r.Address, Codename: codename}))
	client.Lock()

	must.Get(keys.WriteString(string(codename) + "\n" + strings.Repeat("x", safePlainLine+1) + "\nI am Ada\n"))(t)
	if err := Run(t.Context(), client, keyboard, io.Discard, Options{}); !errors.Is(err, errLineCut) {
		t.Fatalf("got %v", err)
	}
	testnet.Eventually(t, "the terminal to hold nothing", func() bool {
		return must.Get(unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCINQ))(t) == 0
	})
}

func TestCtrlCDoesNotKeepTheProgramFromEnding(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 243) {
		return
	}
	for range 5 { // on a starved machine a second may pass between two keys
		s, keys := teed(t)
		ended := make(chan struct{})
		go func() {
			s.dropPaste()
			close(ended)
		}()
		tooLong := time.After(3 * pasteEnds)
		for pressing := true; pressing; {
			select {
			case <-ended:
				pressing = false
			case <-tooLong:
				t.Fatal("it goes on for as long as Ctrl-C is pressed")
			case <-time.After(pasteEnds / 20):
				must.Get(keys.WriteString("\x03"))(t)
			}
		}
	}
}
