//go:build !linux

package folder

import "os"

// growBy leaves no room ahead, which would save nothing here.
const growBy = 1

func syncData(file *os.File) error { return file.Sync() }
