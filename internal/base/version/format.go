// Package version numbers the layouts of what Wick writes on a wire or a disk, and names this release.
//
// It promises one thing to a user: data from a later release is told apart from damaged data. A
// reader that meets it fails with [ErrNewer], whose text says to upgrade, and must then change
// nothing. docs/upgrades.md lists every format, with its rule for growing.
package version

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

var (
	// ErrNewer means that a later release wrote the data. It is sound, so keep it as it is.
	ErrNewer = errors.New("it is from a newer release: upgrade this program")
	// ErrRetired means that the data is of a version that this release no longer reads.
	ErrRetired = errors.New("it is from a release that is too old for this one")

	errUnnumbered = errors.New("it has no version")
)

// A Format is one layout of bytes. Declare it beside the code that reads it:
//
//	var cardFormat = version.Format{Name: "card", Newest: 1}
//
// Bytes begin with the version ([Format.Append], [Format.Cut]). Text has it in a field called
// "version", which is read by itself before the rest is parsed ([Format.Check]). If the data is
// signed or encrypted, put the version under that protection, so that neither a stranger nor a bad
// bit can pass for a later release.
type Format struct {
	Name   string // as in docs/upgrades.md, and in errors
	Oldest int    // the earliest version that this release reads; zero means 1
	Newest int    // the latest
}

// Check fails unless this release reads the given version.
func (f Format) Check(version int) error {
	switch {
	case version < 1:
		return fmt.Errorf("%s: %w", f.Name, errUnnumbered)
	case version > f.Newest:
		return fmt.Errorf("%s, version %d: %w", f.Name, version, ErrNewer)
	case version < f.Oldest:
		return fmt.Errorf("%s, version %d: %w", f.Name, version, ErrRetired)
	}
	return nil
}

// Append appends the newest version, as one byte.
func (f Format) Append(b []byte) []byte { return append(b, byte(f.Newest)) }

// Cut checks the version at the front of b, and returns what follows it.
func (f Format) Cut(b []byte) (rest []byte, err error) {
	if len(b) == 0 {
		return nil, f.Check(0)
	}
	err = f.Check(int(b[0]))
	if err != nil {
		return nil, err
	}
	return b[1:], nil
}

// Line returns a line with which a file says what it is, such as "wick folder 1\n".
func (f Format) Line(version int) string { return fmt.Sprintf("wick %s %d\n", f.Name, version) }

// CheckLine checks the [Format.Line] at the front of b, and returns its version.
func (f Format) CheckLine(b []byte) (version int, err error) {
	line, _, whole := bytes.Cut(b, []byte("\n"))
	digits, named := bytes.CutPrefix(line, []byte("wick "+f.Name+" "))
	if whole && named {
		version, _ = strconv.Atoi(string(digits)) // zero is no version
	}
	return version, f.Check(version)
}

// Foreign reports whether err is about sound data from another release, as opposed to damage.
func Foreign(err error) bool { return errors.Is(err, ErrNewer) || errors.Is(err, ErrRetired) }
