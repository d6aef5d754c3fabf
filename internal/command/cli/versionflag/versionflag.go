// Package versionflag is the flag --version. It is apart from package cli, which a source's program does not link.
package versionflag

import (
	"errors"

	"github.com/alecthomas/kong"

	"example.org/wick/internal/base/version"
)

// For gives a program the flag --version.
func For(name string) kong.Option {
	var flags struct {
		Version kong.VersionFlag `help:"Print this program's release."`
	}
	return kong.OptionFunc(func(k *kong.Kong) error {
		return errors.Join(kong.Embed(&flags).Apply(k), kong.Vars{"version": name + " " + version.Release()}.Apply(k))
	})
}
