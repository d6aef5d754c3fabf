package terminal

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	escape = '\x1b'
	rubOut = '\x7f'
	// editingKeys are the control characters that are left to the console, outside a marked paste. Its Ctrl-K and Ctrl-L
	// are not: in a paste that the terminal does not mark, they are breaks of lines and pages.
	editingKeys = "\x01\x02\x03\x04\x05\x06\b\x0e\x10\x14\x15\x17\x7f"

	// A terminal puts these marks around a paste.
	pasteStart = "\x1b[200~"
	pasteEnd   = "\x1b[201~"
)

// In the line that is being edited, characters for private use stand in for those that a console would drop or obey.
const (
	firstStandIn = '\U0010FF00' // plus a control character
	replacement  = firstStandIn + utf8.RuneSelf
	notUTF8      = replacement + 1 // for a byte that is no character
)

func fromStandIn(r rune) rune {
	switch {
	case r == notUTF8:
		return '␦'
	case r == replacement:
		return unicode.ReplacementChar
	case r >= firstStandIn && r < firstStandIn+' ', r == firstStandIn+rubOut:
		return r - firstStandIn
	}
	return r
}

// signWriter shows each stand-in as Unicode's picture of its character.
type signWriter struct{ display io.Writer }

func (w signWriter) Write(p []byte) (int, error) {
	if _, err := w.display.Write(bytes.Map(sign, p)); err != nil {
		return 0, err
	}
	return len(p), nil
}

func sign(r rune) rune {
	key := fromStandIn(r)
	switch {
	case key == r:
	case key == rubOut:
		return '␡'
	case key < ' ':
		return '␀' + key
	}
	return key
}

// legible gives a console its keys, with stand-ins. It reads no further than the end of a line, so pasting holds for that line.
type legible struct {
	pasting  atomic.Bool // between the marks of a paste
	dropping atomic.Bool
	dropped  atomic.Bool // a key, since this was last cleared
	closed   atomic.Bool

	mu   sync.Mutex
	keys *bufio.Reader
	read bytes.Buffer
	held string // the start of what may be an escape sequence

	marks bool // the terminal has marked a paste, and so marks them all
	burst burst
}

func (l *legible) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for more := l.read.Len() == 0; more; {
		if l.closed.Load() {
			return 0, io.EOF
		}
		l.await()
		key, size, err := l.keys.ReadRune()
		if err != nil {
			return 0, err
		}
		if key == utf8.RuneError && size == 1 || fromStandIn(key) != key {
			key = notUTF8
		}
		if key == '\r' && bytes.HasPrefix(l.waiting(), []byte("\n")) {
			l.keys.Discard(1)
		}
		l.take(key)
		if l.dropping.Load() {
			l.read.Reset()
			l.dropped.Store(true)
		}
		more = l.read.Len() == 0 || !endsLine(key) && utf8.FullRune(l.waiting())
	}
	return l.read.Read(p)
}

// await reads more, unless a whole key is waiting.
func (l *legible) await() {
	if utf8.FullRune(l.waiting()) {
		return
	}
	l.keys.Peek(l.keys.Buffered() + 1) // the next read meets any error again
	input := append([]byte(l.held), l.waiting()...)
	l.marks = l.marks || bytes.Contains(input, []byte(pasteStart))
	l.burst.add(time.Now(), input)
	l.burst.literal = l.burst.literal && !l.marks
}

func endsLine(key rune) bool { return key == '\r' || key == '\n' }

// waiting returns what can be read at once.
func (l *legible) waiting() []byte {
	keys, _ := l.keys.Peek(l.keys.Buffered())
	return keys
}

// take passes a key on. A console would drop all from a stray escape to the next letter, so it is given only whole sequences.
func (l *legible) take(key rune) {
	const longest = 16
	held := l.held
	l.held = ""
	switch {
	case len(held) == 1 && key == '[', len(held) > 1 && len(held) < longest && strings.ContainsRune("0123456789;", key):
		l.held = held + string(key)
	case len(held) > 1 && key < utf8.RuneSelf && (unicode.IsLetter(key) || key == '~'):
		l.takeSequence(held + string(key))
	case key == escape:
		l.takeText(held)
		l.held = string(key)
	default:
		l.takeText(held + string(key))
	}
}

func (l *legible) takeSequence(sequence string) {
	switch {
	case sequence == pasteEnd:
		l.pasting.Store(false)
	case l.pasting.Load() || l.burst.literal:
		l.takeText(sequence)
	case sequence == pasteStart:
		l.pasting.Store(true)
	default:
		l.read.WriteString(sequence)
	}
}

func (l *legible) takeText(text string) {
	for _, key := range text {
		switch {
		case l.burst.literal && endsLine(key):
			key = firstStandIn + '\n'
		case endsLine(key), !l.burst.literal && !l.pasting.Load() && strings.ContainsRune(editingKeys, key):
		case key < ' ', key == rubOut:
			key += firstStandIn
		case key == unicode.ReplacementChar:
			key = replacement
		}
		l.read.WriteRune(key)
	}
}

// dropRest reads to the end of any paste that is under way, which the shell would otherwise run, and keep in its history.
// A paste with no marks ends at the first pause. The wait is bounded, so that keys cannot keep the program from ending.
func (l *legible) dropRest() {
	const (
		pause         = 100 * time.Millisecond
		longest       = time.Second
		markedPause   = 2 * time.Second
		markedLongest = 10 * time.Second
	)
	l.dropping.Store(true)
	defer l.closed.Store(true)
	go io.Copy(io.Discard, l)
	began := time.Now()
	last := began
	for underWay := true; underWay; {
		time.Sleep(pause)
		came := l.dropped.Swap(false)
		if came {
			last = time.Now()
		}
		underWay = came && time.Since(began) < longest
		if l.pasting.Load() {
			underWay = time.Since(last) < markedPause && time.Since(began) < markedLongest
		}
	}
}
