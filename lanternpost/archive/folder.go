package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strconv"

	"example.org/wick/internal/base/durable"
)

// A Folder is an archive in a local directory, for a newsroom of one node.
type Folder string

// dir spreads the names, since a full line makes a million a day, and a directory holds only a few million.
func (f Folder) dir(name string) string {
	return filepath.Join(string(f), name[:min(len(name), 2)], name)
}

// Put implements Archive.
func (f Folder) Put(_ context.Context, name string, n int, part []byte) error {
	dir := f.dir(name)
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(dir, strconv.Itoa(n)), withSum(part), 0o600); err != nil {
		return err
	}
	// This part, or an earlier try, may have made the directories too.
	return errors.Join(durable.SyncDir(filepath.Dir(dir)), durable.SyncDir(string(f)), durable.SyncDir(filepath.Dir(string(f))))
}

// Get implements Archive.
func (f Folder) Get(_ context.Context, name string, n int) ([]byte, error) {
	return checkSum(os.ReadFile(filepath.Join(f.dir(name), strconv.Itoa(n))))
}

// Delete implements Archive.
func (f Folder) Delete(_ context.Context, name string) error { return durable.RemoveAll(f.dir(name)) }

// Numbers implements Archive.
func (f Folder) Numbers(_ context.Context, name string) (numbers []int, err error) {
	files, err := os.ReadDir(f.dir(name))
	for _, file := range files {
		if p, ok := parsePart(path.Join(name, file.Name())); ok {
			numbers = append(numbers, p.Number)
		}
	}
	return numbers, unlessMissing(err)
}

// Parts implements Archive.
func (f Folder) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		err := fs.WalkDir(os.DirFS(string(f)), ".", func(at string, d fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) || at == "lost+found" { // deleted meanwhile, or the file system's own
				return fs.SkipDir
			}
			if p, ok := parsePart(at); err == nil && ok && !d.IsDir() && !yield(p, nil) {
				return fs.SkipAll
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			yield(Part{}, err)
		}
	}
}
