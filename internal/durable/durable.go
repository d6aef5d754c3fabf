// Package durable makes what has been written outlast a power cut.
package durable

import (
	"errors"
	"os"
	"runtime"
)

// SyncFile makes a file's contents durable. Its name is its folder's affair.
func SyncFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // which cannot sync a folder, and journals its names
		return nil
	}
	return SyncFile(dir)
}
