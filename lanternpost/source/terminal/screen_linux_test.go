package terminal

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
)

// As in `lanternpost chat | tee log`, where the kernel edits the line.
func TestALineThatTheKernelCutIsNotSent(t *testing.T) {
	keys, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no pseudo-terminals here:", err)
	}
	defer keys.Close()
	must.Succeed(t, unix.IoctlSetPointerInt(int(keys.Fd()), unix.TIOCSPTLCK, 0))
	number := must.Get(unix.IoctlGetUint32(int(keys.Fd()), unix.TIOCGPTN))(t)
	keyboard := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer keyboard.Close()
	go io.Copy(io.Discard, keys) // the echo

	s, restore := newScreen(keyboard, io.Discard)
	defer restore()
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
