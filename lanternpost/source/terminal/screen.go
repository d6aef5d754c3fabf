package terminal

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"golang.org/x/term"

	"example.org/wick/lanternpost/words"
)

// A screen is a terminal, where news appears above the line being typed, or
// else plain lines in and out.
type screen struct {
	console *term.Terminal // nil if there is no terminal
	lines   *bufio.Reader
	width   int
	prompt  string
	typing  chan line // the line that is being read, if one is

	out io.Writer
}

// maxWidth keeps lines short enough to read on a wide terminal.
const maxWidth = 88

func newScreen(in io.Reader, out io.Writer) (s *screen, restore func()) {
	plain := &screen{lines: bufio.NewReader(in), out: out, width: maxWidth}
	keyboard, _ := in.(*os.File)
	display, _ := out.(*os.File)
	if keyboard == nil || display == nil || !term.IsTerminal(int(display.Fd())) {
		return plain, func() {}
	}
	before, err := term.MakeRaw(int(keyboard.Fd()))
	if err != nil {
		return plain, func() {}
	}
	console := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{in, out}, "")
	s = &screen{console: console, out: console, width: maxWidth}
	if width, height, err := term.GetSize(int(display.Fd())); err == nil && width > 0 {
		console.SetSize(width, height)
		s.width = min(width-1, maxWidth)
	}
	return s, func() {
		term.Restore(int(keyboard.Fd()), before)
		fmt.Fprintln(out)
	}
}

func (s *screen) write(text string) {
	io.WriteString(s.out, text)
}

// say prints some paragraphs.
func (s *screen) say(text string) { s.write(s.wrap("", text)) }

// noIsolates takes out the marks that a catalogue puts around an argument, which few terminals understand.
var noIsolates = strings.NewReplacer(words.Isolate, "", words.EndIsolate, "")

// wrap breaks text into lines that each start with margin. The newsroom writes
// some of the text, so whatever a terminal would obey is made visible instead.
func (s *screen) wrap(margin, text string) string {
	text = strings.Map(func(r rune) rune {
		if r == '\t' {
			return ' '
		} else if r != '\n' && (unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r)) {
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(noIsolates.Replace(text), "\r\n", "\n"))

	var b strings.Builder
	room := max(s.width-len([]rune(margin)), 1)
	for paragraph := range strings.SplitSeq(text, "\n") {
		rest := []rune(paragraph)
		for len(rest) > room {
			end := room
			for end > 0 && rest[end] != ' ' {
				end--
			}
			next := end + 1
			if end == 0 {
				end = room
				next = room
			}
			b.WriteString(margin + string(rest[:end]) + "\n")
			rest = rest[next:]
		}
		b.WriteString(margin + string(rest) + "\n")
	}
	return b.String()
}

// clear wipes the terminal and what has scrolled off it, and forgets what was typed.
func (s *screen) clear() {
	if s.console == nil {
		return
	}
	s.write("\x1b[H\x1b[2J\x1b[3J")
	if s.typing == nil { // or the history is in use
		s.console.History = term.NewTerminal(nil, "").History
	}
}

func (s *screen) setPrompt(prompt string) {
	if s.console != nil && prompt != s.prompt {
		s.prompt = prompt
		s.console.SetPrompt(noIsolates.Replace(prompt))
		s.write("") // redraws it
	}
}

func (s *screen) ask(ctx context.Context, prompt string) (string, error) {
	s.setPrompt(prompt)
	select {
	case line := <-s.next():
		s.taken()
		return line.text, line.err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

type line struct {
	text string
	err  error
}

// next gives the line that is being typed. Reading cannot be called off, so it
// is the same line for every caller until one of them has taken it.
func (s *screen) next() <-chan line {
	if s.typing != nil {
		return s.typing
	}
	read := make(chan line, 1)
	s.typing = read
	go func() {
		var l line
		if s.console != nil {
			l.text, l.err = s.console.ReadLine()
		} else {
			l.text, l.err = s.lines.ReadString('\n')
			if l.text != "" {
				l.err = nil
			}
		}
		l.text = strings.TrimSpace(l.text)
		read <- l
	}()
	return read
}

func (s *screen) taken() { s.typing = nil }
