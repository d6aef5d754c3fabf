package settings

import (
	"bytes"
	"fmt"
	"os"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// WithoutMark takes off the byte-order mark with which some editors begin UTF-8.
func WithoutMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

const notUTF8 = "this is not UTF-8 text, and may be UTF-16: save the file as UTF-8"

// ReadText reads a file of keys, certificates or passwords, which a person may have saved with any editor.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if bytes.HasPrefix(text, []byte("age-encryption.org/")) {
		return nil, fmt.Errorf("%s has a passphrase, or is sealed: first open it with age -d, into another file", path)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s: %s", path, notUTF8)
	}
	return WithoutMark(text), err
}

// oddity names the character or the encoding that the decoder stopped at, if that is not plain ASCII.
// The decoder itself names only a first byte, as if that were a letter.
func oddity(text []byte, bad *toml.DecodeError) string {
	if bytes.IndexByte(text, 0) >= 0 {
		return notUTF8
	}
	line, column := bad.Position()
	lines := bytes.Split(text, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 {
		return ""
	}
	if !utf8.Valid(lines[line-1]) {
		return "this is not UTF-8 text: save the file as UTF-8"
	}
	rest := lines[line-1][min(column-1, len(lines[line-1])):]
	if len(rest) == 0 || rest[0] == '\r' || !utf8.RuneStart(rest[0]) { // a string has not ended, perhaps for a curly quotation mark
		whole := bytes.TrimSpace(lines[line-1])
		if at := bytes.LastIndexAny(whole, "“”‘’"); at >= 0 {
			rest = whole[at:]
		}
	}
	r, _ := utf8.DecodeRune(rest)
	switch {
	case len(rest) == 0 || r < utf8.RuneSelf:
		return ""
	case unicode.IsSpace(r):
		return fmt.Sprintf("column %d has a no-break or other special space (%U): type an ordinary space", column, r)
	case unicode.Is(unicode.Quotation_Mark, r):
		return fmt.Sprintf(`%c is a curly quotation mark (%[1]U): type a straight one, "`, r)
	case !unicode.IsGraphic(r):
		return fmt.Sprintf("column %d has an invisible character (%U): delete it", column, r)
	}
	return fmt.Sprintf("%c (%[1]U) cannot stand here: type it in plain ASCII, or put the text in quotes", r)
}
