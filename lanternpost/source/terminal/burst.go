package terminal

// Some terminals do not mark a paste, so its control characters look like editing keys. But nobody types that fast.

import (
	"bytes"
	"regexp"
	"time"
	"unicode/utf8"
)

const (
	// burstPause is longer than the gaps within a paste, and shorter than those of a key that is held down.
	burstPause = 20 * time.Millisecond
	// mostTyped is how many characters a slow link may bring together.
	mostTyped = 8
)

var (
	editingKey = regexp.MustCompile("\x1b\\[[0-9;]*[A-Za-z~]|[" + editingKeys + "]")
	colour     = regexp.MustCompile("\x1b\\[[0-9;]*m")
)

// A burst is input that has come with no pause.
type burst struct {
	last       time.Time
	characters int
	// literal says that it is an unmarked paste with keys in it. All the rest of it is then text, even the ends of its
	// lines. So the person sees it whole, and it goes only at their own Enter.
	literal bool
}

// add takes what one read has brought.
func (b *burst) add(now time.Time, input []byte) {
	if now.Sub(b.last) >= burstPause {
		*b = burst{}
	}
	b.last = now
	input = bytes.TrimRight(input, "\x03\x04") // to end the program changes no text
	b.characters += utf8.RuneCount(bytes.Trim(editingKey.ReplaceAll(input, nil), "\r\n"))
	b.literal = b.literal || b.characters > mostTyped && editingKey.Match(input) || colour.Match(input)
}
