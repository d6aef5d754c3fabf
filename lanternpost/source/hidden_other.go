//go:build !windows && !darwin

package source

import "io/fs"

// markedHidden is for systems that can hide a file whatever its name.
func markedHidden(fs.FileInfo) bool { return false }
