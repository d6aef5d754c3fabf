// Package settings decodes the TOML files that people write. It promises that a key which is
// not understood is an error, and that errors name their line and nothing of Go's.
package settings

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/base/version"
)

// A Mistake is something wrong on one line.
type Mistake struct {
	Line int
	What string
}

func (m Mistake) Error() string { return fmt.Sprintf("line %d: %s", m.Line, m.What) }

// Decode decodes text into v. Where the text is at fault, the error is a [Mistake].
func Decode(text []byte, v any) error {
	text = WithoutMark(text)
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return Mistake{line, fmt.Sprintf("unknown key %q; remove it, or check its spelling", strings.Join(first.Key(), "."))}
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return Mistake{line, Explain(text, bad)}
	}
	return err
}

// wanted says what to write, by a pattern for the Go type that ends the decoder's message.
var wanted = []struct {
	message *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`be stored in u?int\d*$`), "is out of range"},
	{regexp.MustCompile(`^cannot .* u?int\d*$`), "must be a whole number, with no quotes"},
	{regexp.MustCompile(`^cannot .* wick.Cell$|stored in wick.Cell$`), "must be a number from 0 to 255"},
	{regexp.MustCompile(`^cannot .* float\d*$`), "must be a number, with no quotes"},
	{regexp.MustCompile(`^cannot .* bool$`), "must be true or false, with no quotes"},
	{regexp.MustCompile(`^cannot .* string$`), "must be text, in quotes"},
	{regexp.MustCompile(`^cannot .* \[\](string|float64)$`), "must be a list, in square brackets"},
	{regexp.MustCompile(`^slog: `), `must be "debug", "info", "warn" or "error"`},
	{regexp.MustCompile(`^time: `), `must be a time with its unit, such as "450ms"`},
	{regexp.MustCompile(`^cannot (decode|store) `), "has the wrong kind of value: compare it with the example in the documents"},
}

// Explain says what the decoder found wrong in text.
func Explain(text []byte, bad *toml.DecodeError) string {
	message := strings.TrimPrefix(bad.Error(), "toml: ")
	for _, w := range wanted {
		if w.message.MatchString(message) {
			return cmp.Or(strings.Join(bad.Key(), "."), "this") + " " + w.advice
		}
	}
	return cmp.Or(oddity(text, bad), message)
}

// IsAddress reports whether s is a host, which may be empty, and a port that can exist.
func IsAddress(s string) bool {
	_, port, _ := net.SplitHostPort(s)
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil
}

// DecodeVersioned is Decode for a file that passes between programs of different ages. Its version
// is read first, so that a newer file's keys are not taken for mistakes. A file with none is of version 1.
func DecodeVersioned(text []byte, format version.Format, v any) error {
	header := struct {
		Version int `toml:"version"`
	}{Version: 1}
	// Decode finds any mistake again, and names its line.
	if toml.Unmarshal(WithoutMark(text), &header) == nil {
		if err := format.Check(header.Version); err != nil {
			return err
		}
	}
	return Decode(text, v)
}
