package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Mkdir is [os.Mkdir], and outlasts a power cut. So do the others here.
func Mkdir(dir string, mode fs.FileMode) error {
	return settle(dir, os.Mkdir(dir, mode))
}

// MkdirAll is [os.MkdirAll].
func MkdirAll(dir string, mode fs.FileMode) error {
	var missing []string
	for at := filepath.Clean(dir); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); err == nil {
			break
		}
		missing = append(missing, at)
	}
	err := os.MkdirAll(dir, mode)
	for _, made := range missing {
		err = settle(made, err)
	}
	return err
}

// Remove is [os.Remove].
func Remove(path string) error { return settle(path, os.Remove(path)) }

// RemoveEmpty removes an empty folder, and never a file or a link.
func RemoveEmpty(dir string) error {
	if info, err := os.Lstat(dir); err != nil || !info.IsDir() {
		return err
	}
	return settle(dir, syscall.Rmdir(dir))
}

// RemoveAll is [os.RemoveAll]. It also makes sure of an earlier try that a crash cut short.
func RemoveAll(path string) error {
	err := settle(path, os.RemoveAll(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Rename is [os.Rename]. What it moves must be durable already.
func Rename(from, to string) error {
	err := settle(to, os.Rename(from, to))
	if parent(from) == parent(to) {
		return err
	}
	return settle(from, err)
}

// SyncTree makes all that is in a folder durable, but not its own name.
func SyncTree(dir string) error {
	root, err := os.OpenRoot(dir) // through which a path may be longer than the system takes whole
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return syncDir(root.Open, path)
		}
		return syncOpened(root.OpenFile(path, os.O_WRONLY, 0)) // Windows syncs no file that is only being read
	})
}

// settle makes a change to a name durable, unless it has failed.
func settle(path string, failure error) error {
	if failure != nil {
		return failure
	}
	return SyncDir(parent(path))
}

func parent(path string) string { return filepath.Dir(filepath.Clean(path)) }
