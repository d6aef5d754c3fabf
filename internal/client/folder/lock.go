//go:build !js

package folder

import (
	"io"
	"os"

	"github.com/rogpeppe/go-internal/lockedfile"
)

// openLocked returns once no other process has the file open in this way.
func openLocked(path string) (io.Closer, error) {
	return lockedfile.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
}
