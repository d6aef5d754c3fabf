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
	"slices"
	"strconv"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/internal/base/drafts"
	"example.org/wick/internal/base/durable"
)

// A Folder is an archive in a local directory, for a newsroom of one node.
type Folder string

// dir spreads the names, since a full line makes a million a day, and a directory holds only a few million.
func (f Folder) dir(name string) string {
	return filepath.Join(string(f), name[:min(len(name), 2)], name)
}

// dirs is dir, and the place of a name that has been on a disk which ignores case, if any part is there. Such a disk
// files names that begin with MA and with ma together, and a copy of it keeps them so.
func (f Folder) dirs(name string) []string {
	spread := name[:min(len(name), 2)]
	other := strings.ToLower(spread)
	if other == spread {
		other = strings.ToUpper(spread)
	}
	misfiled := filepath.Join(string(f), other, name)
	if _, err := os.Lstat(misfiled); err != nil || other == spread {
		return []string{f.dir(name)}
	}
	return []string{f.dir(name), misfiled}
}

// String implements Archive.
func (f Folder) String() string { return string(f) }

// Put implements Archive.
func (f Folder) Put(ctx context.Context, name string, n int, part []byte) error {
	stored := withSum(part) // a copy, since the write may outlast this call
	return drafts.Change(ctx, string(f), func() error { return f.write(name, n, stored) })
}

func (f Folder) write(name string, n int, stored []byte) error {
	dir := f.dir(name)
	if err := drafts.Write(string(f), filepath.Join(dir, strconv.Itoa(n)), stored); err != nil {
		return err
	}
	// This part, or an earlier try, may have made the directories too.
	return errors.Join(durable.SyncDir(filepath.Dir(dir)), durable.SyncDir(string(f)), durable.SyncDir(filepath.Dir(string(f))))
}

// Logs implements Archive.
func (f Folder) Logs() []intake.Archive { return []intake.Archive{intake.FolderArchive(string(f))} }

// Get implements Archive.
func (f Folder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	return drafts.Read(ctx, string(f), func() ([]byte, error) { return f.read(name, n) })
}

func (f Folder) read(name string, n int) ([]byte, error) {
	part, err := os.ReadFile(filepath.Join(f.dir(name), strconv.Itoa(n)))
	if errors.Is(err, fs.ErrNotExist) {
		for _, dir := range f.dirs(name)[1:] {
			part, err = os.ReadFile(filepath.Join(dir, strconv.Itoa(n)))
		}
	}
	return checkSum(part, err)
}

// Delete implements Archive. A node's probe calls it every minute, so no draft stays for long.
func (f Folder) Delete(ctx context.Context, name string) error {
	return drafts.Change(ctx, string(f), func() error { return f.remove(name) })
}

func (f Folder) remove(name string) (err error) {
	for _, dir := range f.dirs(name) {
		err = errors.Join(err, durable.RemoveAll(dir))
	}
	return errors.Join(err, drafts.Remove(string(f)))
}

// Numbers implements Archive.
func (f Folder) Numbers(ctx context.Context, name string) ([]int, error) {
	return drafts.Read(ctx, string(f), func() ([]int, error) { return f.numbers(name) })
}

func (f Folder) numbers(name string) (numbers []int, err error) {
	for _, dir := range f.dirs(name) {
		files, unread := os.ReadDir(dir)
		err = errors.Join(err, unlessMissing(unread))
		for _, file := range files {
			if p, ok := parsePart(path.Join(name, file.Name())); ok {
				numbers = append(numbers, p.Number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// Parts implements Archive.
func (f Folder) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		err := fs.WalkDir(limitedFS{os.DirFS(string(f)), ctx, string(f)}, ".", func(at string, d fs.DirEntry, err error) error {
			spread, rest, _ := strings.Cut(at, "/")
			if errors.Is(err, fs.ErrNotExist) || len(spread) > 2 && d.IsDir() { // deleted meanwhile, the log's, or somebody else's
				return fs.SkipDir
			}
			if p, ok := parsePart(rest); err == nil && ok && !d.IsDir() && !yield(p, nil) {
				return fs.SkipAll
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			yield(Part{}, err)
		}
	}
}

// A limitedFS gives up on the readings of a walk when its context ends.
type limitedFS struct {
	fs.FS
	ctx context.Context
	top string
}

func (l limitedFS) Stat(name string) (fs.FileInfo, error) {
	return drafts.Read(l.ctx, l.top, func() (fs.FileInfo, error) { return fs.Stat(l.FS, name) })
}

func (l limitedFS) ReadDir(name string) ([]fs.DirEntry, error) {
	return drafts.Read(l.ctx, l.top, func() ([]fs.DirEntry, error) { return fs.ReadDir(l.FS, name) })
}
