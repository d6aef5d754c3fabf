package terminal

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// pseudoTerminal returns a program's input, and where to type and to read what is shown.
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
	return keyboard, keys
}

// teed returns a screen as in `lanternpost chat | tee log`, and where to type.
func teed(t *testing.T) (s *screen, keys *os.File) {
	keyboard, keys := pseudoTerminal(t)
	go io.Copy(io.Discard, keys)
	s, restore, err := newScreen(keyboard, io.Discard)
	must.Succeed(t, err)
	t.Cleanup(restore)
	return s, keys
}

func TestALineThatWasCutIsNotSentWhereverTheOutputGoes(t *testing.T) {
	s, keys := teed(t)
	for _, size := range []int{4000, 5400, 10} {
		must.Get(keys.WriteString(strings.Repeat("x", size) + "\n"))(t)
		got := <-s.next()
		s.taken()
		if got.err != nil || got.cut == (len(got.text) == size) {
			t.Fatalf("of %d bytes came %d, with cut %v and %v", size, len(got.text), got.cut, got.err)
		}
	}
}

// pasteAndRubOut pastes more than a line takes, and then presses Backspace n times.
func pasteAndRubOut(t *testing.T, n int) {
	const size = 5400
	s, keys := teed(t)
	typed := s.next()
	must.Get(keys.WriteString(strings.Repeat("x", size)))(t)
	time.Sleep(time.Second) // or the keys would be part of the paste
	must.Get(keys.WriteString(strings.Repeat("\x7f", n) + "\n"))(t)
	if got := <-typed; !got.cut && len(got.text) != size-n {
		t.Errorf("of %d bytes, %d would be sent", size-n, len(got.text))
	}
}

func TestACutLineWhoseLastWordsAreRubbedOutIsNotSent(t *testing.T) { pasteAndRubOut(t, 80) }

func TestACutLineOfWhichMuchIsRubbedOutIsNotSent(t *testing.T) { pasteAndRubOut(t, 500) }

func TestTheTerminalStillServesTheOtherEndOfAPipeAndIsPutBack(t *testing.T) {
	keyboard, _ := pseudoTerminal(t)
	mode := func() unix.Termios { return *must.Get(unix.IoctlGetTermios(int(keyboard.Fd()), unix.TCGETS))(t) }
	before := mode()
	_, restore, err := newScreen(keyboard, io.Discard)
	must.Succeed(t, err)
	if m := mode(); m.Oflag != before.Oflag || m.Lflag&unix.ISIG == 0 {
		t.Errorf("its lines would not begin at the edge, or Ctrl-C not reach it: %+v", m)
	}
	restore()
	if mode() != before {
		t.Errorf("the terminal is left as %+v", mode())
	}
}

// A teedVisit is a run of the program whose output nobody sees.
type teedVisit struct {
	keys  *os.File
	shown *bufio.Scanner // on the terminal
	done  chan error
	room  *newsroom.Newsroom
	id    lanternpost.ID
}

func beginTeed(t *testing.T) *teedVisit {
	keyboard, keys := pseudoTerminal(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	client := source.New(t.TempDir(), r.Network)
	codename := lanternpost.NewCodename()
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: r.Address, Codename: codename}))
	client.Lock()

	v := &teedVisit{keys, bufio.NewScanner(keys), make(chan error, 1), r.Rooms[0], r.Find(codename)}
	out, display := io.Pipe()
	go func() {
		defer close(v.done)
		v.done <- Run(t.Context(), client, keyboard, display, Options{})
		display.Close()
		io.WriteString(keyboard, "\nthe shell's prompt\n")
	}()
	t.Cleanup(func() { <-v.done })
	must.Get(out.Read(make([]byte, 1)))(t) // it has the terminal
	go io.Copy(io.Discard, out)
	must.Get(keys.WriteString(string(codename) + "\n"))(t)
	return v
}

// showsBeforeThePrompt reads the terminal until the program has ended.
func (v *teedVisit) showsBeforeThePrompt(text string) (shown bool) {
	for v.shown.Scan() && !strings.Contains(v.shown.Text(), "the shell's prompt") {
		shown = shown || strings.Contains(v.shown.Text(), text)
	}
	return shown
}

func TestTheRestOfAPasteIsNotLeftForTheShell(t *testing.T) {
	t.Parallel()
	v := beginTeed(t)
	go v.keys.WriteString(strings.Repeat("x", 5400) + "\n/nonsense\nI am Ada\n\x04")
	if !v.showsBeforeThePrompt("That line is longer than a terminal takes") {
		t.Error("the terminal does not say that a line was refused, and nobody may see the output")
	}
	must.Succeed(t, <-v.done)
	testnet.Eventually(t, "the newsroom to have the rest, and no more", func() bool {
		view, err := v.room.Look(t.Context(), v.id)
		return err == nil && view.Entries == 1
	})
}

func TestKeysDoNotKeepTheProgramFromEnding(t *testing.T) {
	t.Parallel()
	v := beginTeed(t)
	go io.Copy(io.Discard, v.keys)
	must.Get(v.keys.WriteString("/quit\n"))(t)
	tooLong := time.After(testservice.Patience)
	for {
		select {
		case err := <-v.done:
			must.Succeed(t, err)
			return
		case <-tooLong:
			t.Fatal("it goes on for as long as keys are pressed")
		case <-time.After(50 * time.Millisecond):
			must.Get(v.keys.WriteString("x"))(t)
		}
	}
}

func TestTheProgramStopsOnceThePipesOtherEndHasLeft(t *testing.T) {
	t.Parallel()
	keyboard, keys := pseudoTerminal(t)
	go io.Copy(io.Discard, keys)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	other, out, err := os.Pipe()
	must.Succeed(t, err)
	defer out.Close()
	other.Close()
	ctx := testservice.Context(t)
	if Run(ctx, source.New(t.TempDir(), r.Network), keyboard, out, Options{}) == nil || ctx.Err() != nil {
		t.Error("it does not stop, or calls that a success")
	}
}
