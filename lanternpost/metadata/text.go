package metadata

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"html"
	"io"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"

	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/words"
)

// otherFile reads a file of no known kind to its end, to learn whether it is plain text.
func (i *inspector) otherFile(r *io.SectionReader) {
	text, err := i.readText(r)
	switch {
	case err != nil:
		i.failed(err)
	case text.binary:
		i.unseen(unseenInUnknown)
		if text.markup { // perhaps in an older encoding
			i.search(r, commonMarks, markupMarks)
		} else {
			i.search(r, commonMarks)
		}
	case text.markup:
		i.unseen(unseenInMarkup)
		i.search(r, commonMarks, markupMarks)
	}
	if !text.binary {
		i.foundMarks(text.invisible)
	}
}

func (i *inspector) foundMarks(n int) {
	if n > 0 {
		i.foundPhrase(unseenMarks, words.New("{n}, which can mark whose copy this is", n))
	}
}

// utf16File searches a file as it is too, since its first two bytes may be chance.
func (i *inspector) utf16File(r *io.SectionReader) {
	i.unseen(unseenInUnknown)
	open := func() (io.ReadCloser, error) {
		decoder := encoding.UTF16(encoding.BigEndian, encoding.UseBOM).NewDecoder()
		return io.NopCloser(decoder.Reader(i.compressed(r))), nil
	}
	i.unpack(open, func(part []byte) { i.otherFile(section(part)) })
	i.search(r, commonMarks)
}

// textTraits say how a file differs from text that shows all it holds.
type textTraits struct {
	binary    bool
	markup    bool
	invisible int
}

func (i *inspector) readText(r *io.SectionReader) (t textTraits, err error) {
	const passageSize = 64 << 10
	var passage []byte                             // marks are counted in many lines at once, since that takes their surroundings
	t.markup = hasAnyPrefix(i.read(r, 0, 2), "%!") // PostScript
	metered := io.NewSectionReader(&meter{i: i, r: r, perByte: costToSearch}, 0, r.Size())
	runes := bufio.NewReader(metered)
	var ends lineEnds
	for !t.binary {
		c, size, err := runes.ReadRune()
		ends.see(c)
		switch {
		case err == io.EOF:
			t.invisible += t.marksIn(passage) + ends.trailing + min(ends.withReturn, ends.without)
			return t, nil
		case err != nil:
			return t, err
		case c == utf8.RuneError && size == 1, isControl(c):
			t.binary = true
		case c == '<', c == '{', c == '@':
			t.markup = true
		}
		if c == '\n' && len(passage) > passageSize || len(passage) > 16*passageSize {
			t.invisible += t.marksIn(passage)
			passage = passage[:0]
		}
		passage = utf8.AppendRune(passage, c)
	}
	return t, nil
}

// marksIn also counts the marks that a web page spells out, such as &#8203;. Its no-break spaces are only layout.
func (t textTraits) marksIn(passage []byte) int {
	text := string(passage)
	if t.markup {
		text = html.UnescapeString(strings.ReplaceAll(text, "&nbsp;", " "))
	}
	return invisible.Count(text)
}

// lineEnds counts what can be hidden at the ends of lines: blanks, and a choice between two ways to end.
type lineEnds struct {
	trailing            int // blanks
	withReturn, without int // lines
	blanks              int // in a row, up to here
	last                rune
}

// see takes each character, and then zero.
func (e *lineEnds) see(c rune) {
	switch c {
	case ' ', '\t':
		e.blanks++
	case '\r', '\n', 0:
		e.trailing += e.blanks
		fallthrough
	default:
		e.blanks = 0
	}
	if c == '\n' && e.last == '\r' {
		e.withReturn++
	} else if c == '\n' {
		e.without++
	}
	e.last = c
}

// isControl reports whether c is a control character that text has no use for.
func isControl(c rune) bool {
	return c < ' ' && !strings.ContainsRune("\t\n\r\f", c)
}

// foundIfText is for a mark so short that it also turns up by chance, followed by noise.
func (i *inspector) foundIfText(what string, value []byte) {
	value = bytes.TrimRight(value, "\x00")
	if i.spend(costToSearch*len(value)) && !bytes.ContainsFunc(value, isControl) {
		i.found(what, string(value))
	}
}

func latin1(b []byte) string {
	runes := make([]rune, len(b))
	for k, c := range b {
		runes[k] = rune(c)
	}
	return string(runes)
}

func fromUTF16(b []byte, order binary.ByteOrder) string {
	units := make([]uint16, len(b)/2)
	for k := range units {
		units[k] = order.Uint16(b[2*k:])
	}
	return string(utf16.Decode(units))
}
