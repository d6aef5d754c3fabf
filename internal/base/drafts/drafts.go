// Package drafts writes an archive's objects into a local directory. It promises that each is stored whole or not at all.
package drafts

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/wick/internal/base/durable"
)

const (
	// draftLayout begins the name of a file that is being written, with the time at which that began.
	draftLayout = ".draft-%d-"
	// abandonedAfter is longer than anyone waits for a write.
	abandonedAfter = time.Minute
)

// Write stores a file somewhere under top. Until it is whole it is at the top, where Remove looks.
func Write(top, path string, body []byte) error {
	if err := makeDirs(filepath.Dir(path)); err != nil {
		return err
	}
	draft, err := os.CreateTemp(top, fmt.Sprintf(draftLayout, time.Now().Unix()))
	if err != nil {
		return err
	}
	_, err = draft.Write(body)
	return durable.Replace(path, draft, errors.Join(err, inherit(draft.Name())))
}

// makeDirs is [durable.MkdirAll], with the owner that inherit gives.
func makeDirs(dir string) error {
	var missing []string
	for at := dir; os.Geteuid() == 0 && at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Lstat(at); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, at)
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, made := range slices.Backward(missing) {
		if err := inherit(made); err != nil {
			return err
		}
	}
	return nil
}

// Remove removes what a program was writing when it was killed. To remove one that is in use only fails that write.
func Remove(top string) error {
	files, err := os.ReadDir(top)
	for _, file := range files {
		var began int64
		if _, other := fmt.Sscanf(file.Name(), draftLayout, &began); other == nil && time.Since(time.Unix(began, 0)).Abs() > abandonedAfter {
			err = errors.Join(err, UnlessMissing(durable.Remove(filepath.Join(top, file.Name()))))
		}
	}
	return UnlessMissing(err)
}

// UnlessMissing returns err, unless it says that a file is not there.
func UnlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
