package archive

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"slices"

	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
)

// groupPrefix is how much of their names the objects in one directory have in common. That is 256 beats of the log,
// so the listing after each beat reads few names, however long the log is.
const groupPrefix = 41

// A folderLog keeps the log's objects in a folder.
type folderLog struct{ folder Folder }

// Logs implements Archive.
func (f Folder) Logs() []intake.Archive { return []intake.Archive{folderLog{f}} }

func groupOf(name string) string {
	folder, file := path.Split(name)
	return folder + file[:min(len(file), groupPrefix)]
}

func (l folderLog) path(name string) string {
	return filepath.Join(string(l.folder), groupOf(name), path.Base(name))
}

func (l folderLog) Put(_ context.Context, name string, body []byte) error {
	return l.folder.write(l.path(name), body)
}

func (l folderLog) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(l.path(name))
}

// List reads until nothing was deleted meanwhile. A directory is not read in order, so one reading could miss both an
// object that is pruned and its successor.
func (l folderLog) List(ctx context.Context, folder, after string) ([]string, error) {
	earlier, err := l.read(folder, after)
	for err == nil && ctx.Err() == nil {
		var names []string
		names, err = l.read(folder, after)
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

func (l folderLog) read(folder, after string) (names []string, err error) {
	groups, err := os.ReadDir(filepath.Join(string(l.folder), folder))
	if err != nil {
		return nil, unlessMissing(err)
	}
	for _, group := range groups {
		if !group.IsDir() || folder+group.Name() < groupOf(after) {
			continue
		}
		files, err := os.ReadDir(filepath.Join(string(l.folder), folder, group.Name()))
		if err := unlessMissing(err); err != nil {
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

func (l folderLog) Delete(_ context.Context, name string) error {
	err := durable.Remove(l.path(name))
	durable.RemoveEmpty(filepath.Dir(l.path(name))) // one that stays holds nothing
	return unlessMissing(err)
}

func (folderLog) Local() bool { return true }

func (l folderLog) String() string { return l.folder.String() }
