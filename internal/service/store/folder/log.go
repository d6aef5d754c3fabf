// Package folder keeps the cells' logs in a local directory.
package folder

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"

	"example.org/wick/internal/base/birth"
	"example.org/wick/internal/base/drafts"
	"example.org/wick/internal/base/durable"
)

// groupPrefix is how much of their names the objects in one directory have in common. That is 256 beats of the log,
// so the listing after each beat reads few names, however long the log is.
const groupPrefix = 41

// A Log is a directory as an archive for the cells' logs. Package intake says what its methods do.
type Log string

func groupOf(name string) string {
	folder, file := path.Split(name)
	return folder + file[:min(len(file), groupPrefix)]
}

func (l Log) path(name string) string {
	return filepath.Join(string(l), groupOf(name), path.Base(name))
}

// Put implements the interface.
func (l Log) Put(ctx context.Context, name string, body []byte) error {
	body = slices.Clone(body) // the write may outlast this call
	return drafts.Change(ctx, string(l), func() error { return drafts.Write(string(l), l.path(name), body) })
}

// Get implements the interface.
func (l Log) Get(ctx context.Context, name string) ([]byte, error) {
	return drafts.Read(ctx, string(l), func() ([]byte, error) { return os.ReadFile(l.path(name)) })
}

// List reads until nothing was deleted meanwhile. A directory is not read in order, so one reading could miss both an
// object that is pruned and its successor.
func (l Log) List(ctx context.Context, folder, after string) ([]string, error) {
	read := func() ([]string, error) { return l.read(folder, after) }
	earlier, err := drafts.Read(ctx, string(l), read)
	for err == nil && ctx.Err() == nil {
		var names []string
		names, err = drafts.Read(ctx, string(l), read)
		deleted := func(name string) bool {
			_, found := slices.BinarySearch(names, name)
			return !found
		}
		if err == nil && !slices.ContainsFunc(earlier, deleted) {
			return names, nil
		}
		earlier = names
	}
	if err == nil {
		err = ctx.Err()
	}
	return nil, err
}

func (l Log) read(folder, after string) (names []string, err error) {
	groups, err := os.ReadDir(filepath.Join(string(l), folder))
	if err != nil {
		return nil, drafts.UnlessMissing(err)
	}
	for _, group := range groups {
		if !group.IsDir() || folder+group.Name() < groupOf(after) {
			continue
		}
		files, err := os.ReadDir(filepath.Join(string(l), folder, group.Name()))
		if err := drafts.UnlessMissing(err); err != nil {
			return nil, err
		}
		for _, file := range files {
			if name := folder + file.Name(); name > after && groupOf(name) == folder+group.Name() {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// Delete implements the interface.
func (l Log) Delete(ctx context.Context, name string) error {
	return drafts.Change(ctx, string(l), func() error { return l.remove(name) })
}

func (l Log) remove(name string) error {
	err := durable.Remove(l.path(name))
	if durable.RemoveEmpty(filepath.Dir(l.path(name))) == nil { // the last of its group
		return errors.Join(drafts.UnlessMissing(err), drafts.Remove(string(l)))
	}
	return drafts.UnlessMissing(err)
}

// FolderID is for [archivelog.FolderID].
func (l Log) FolderID(ctx context.Context) (int64, error) {
	return drafts.Read(ctx, string(l), func() (int64, error) { return birth.Identity(string(l)), nil })
}

// Local implements the interface.
func (Log) Local() bool { return true }

func (l Log) String() string { return string(l) }
