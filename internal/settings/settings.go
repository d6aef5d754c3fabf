// Package settings decodes the TOML files that people write. It promises that a key which is not
// understood is an error, and that errors name their line.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// A Mistake is something wrong on one line.
type Mistake struct {
	Line int
	What string
}

func (m Mistake) Error() string { return fmt.Sprintf("line %d: %s", m.Line, m.What) }

// Decode decodes text into v. Where the text is at fault, the error is a [Mistake].
func Decode(text []byte, v any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return Mistake{line, fmt.Sprintf("unknown key %q; remove it, or check its spelling", strings.Join(first.Key(), "."))}
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return Mistake{line, strings.TrimPrefix(bad.Error(), "toml: ")}
	}
	return err
}
