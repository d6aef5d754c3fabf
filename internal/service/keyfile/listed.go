package keyfile

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/network/link"
)

var errNoList = errors.New("it is from an earlier release, and does not list the newsroom's cells: where the root is, run `wick key cells ROOT FILE --add 0`, " +
	"with every other cell's number too, and give FILE to the desks (docs/keys.md, \"The list of cells\")")

// RequireList fails if sources could reach a newsroom on a file's keys, and they have no list of cells. Its desks could then
// never be sure of having asked every cell, and so could not say that a codename is unknown.
// Keys whose certificates have run out need none, so that a newsroom which has lost its root can still be read.
func RequireList(path string, now time.Time) error {
	k, err := Load(path)
	if err != nil {
		return err
	}
	certified := func(identity link.Key) bool {
		_, c, err := k.Certificate(identity)
		return err == nil && c.Until.After(now)
	}
	if !k.Charter.Cells.IsList() && (k.HoldsRoot() || slices.ContainsFunc(k.Nodes(), certified)) {
		return fmt.Errorf("%s: %w", path, errNoList)
	}
	return nil
}
