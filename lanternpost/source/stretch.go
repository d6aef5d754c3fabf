//go:build !js

package source

import (
	"runtime/debug"

	"example.org/wick/lanternpost"
)

// stretch hands Argon2id's 256 MiB back at once, so that two stretches need no more than one.
func stretch(codename lanternpost.Codename, salt string) lanternpost.Secret {
	defer debug.FreeOSMemory()
	return codename.Secret(salt)
}
