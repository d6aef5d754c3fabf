// Package durable writes files that outlast a power cut. Only WriteFile replaces one, so it is not for a
// path that a user has named, unless what is there has been read and found to be of the same kind.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// SyncFile makes a file's contents durable. Its name is its folder's affair.
func SyncFile(path string) error { return syncOpened(os.Open(path)) }

func syncOpened(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error { return syncDir(os.Open, dir) }

func syncDir(open func(string) (*os.File, error), dir string) error {
	if runtime.GOOS == "windows" { // which cannot sync a folder, and journals its names
		return nil
	}
	err := syncOpened(open(dir))
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil // nor can all the sticks that keys are kept on
	}
	return err
}

// WriteFile puts text at path. A reader, or a crash, finds the old file or the new one, never a part.
func WriteFile(path string, text []byte, mode fs.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return Replace(path, f, errors.Join(err, f.Chmod(mode)))
}

// Replace closes a new file and puts it at path, unless writing it has failed: then it removes it, and returns that error.
func Replace(path string, f *os.File, failure error) error {
	err := errors.Join(failure, f.Sync(), f.Close())
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Create writes a file that must not exist yet.
func Create(path string, text []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; move it away first if you mean to replace it", path)
	}
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		os.Remove(path)
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// CreateSite writes public files, by their names with slashes, in a folder that must be new or empty.
func CreateSite(dir string, files map[string][]byte) error {
	others, _ := os.ReadDir(dir) // if it cannot be read, Create still replaces nothing
	if len(others) > 0 {
		return fmt.Errorf("%s is not empty: remove it, or choose another folder", dir)
	}
	for name, content := range files {
		file := filepath.Join(dir, filepath.FromSlash(name))
		if err := MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		if err := Create(file, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
