package source

// A bundle is a Document that is made of others. It is packed as it is copied, so from there on it is one document like any other.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/words"
)

var errNoFiles = words.New("There is no file there to send. Hidden files and links are left out.")

// NewBundle makes one document of several, under neutral names. skipped has the paths that were left out of their folders.
// Closing it closes them.
func NewBundle(files []*Document, skipped []string) (*Document, error) {
	if len(files) == 0 {
		return nil, errNoFiles
	}
	// The order in which a disk lists them would tell of the disk.
	files = slices.SortedStableFunc(slices.Values(files), func(a, b *Document) int { return strings.Compare(a.Path, b.Path) })
	return Document{ID: rand.Text(), Files: files, Skipped: skipped}.packedAs(neutralPaths(files))
}

// WithOwnNames returns the same bundle, with the names that its files and folders have on this computer.
func (d *Document) WithOwnNames() (*Document, error) {
	var paths []string
	for _, file := range d.Files {
		paths = append(paths, file.Path)
	}
	return d.packedAs(paths)
}

func (d Document) packedAs(paths []string) (_ *Document, err error) {
	var files []bundle.File
	for i, file := range d.Files {
		files = append(files, bundle.File{Path: paths[i], Size: file.Size, Open: func() io.Reader { return member{file.reader(file.rest), file.Path} }})
	}
	d.packed, err = bundle.New(files)
	if err != nil {
		return nil, err
	}
	d.Name = d.packed.Name()
	d.Size = d.packed.Size()
	if d.Size > lanternpost.MaxDocument {
		return nil, lanternpost.ErrTooLarge
	}
	return &d, nil
}

// SentAs returns the path that the newsroom will see for the ith of a bundle's Files.
func (d *Document) SentAs(i int) string { return d.packed.Path(i) }

// neutralPaths keeps only which files share a folder, and what kind each is.
func neutralPaths(files []*Document) (paths []string) {
	digits := len(fmt.Sprint(len(files)))
	folders := map[string]int{}
	for i, file := range files {
		own := ""
		neutral := ""
		names := strings.Split(file.Path, "/")
		for _, name := range names[:len(names)-1] {
			own += name + "/"
			if folders[own] == 0 {
				folders[own] = len(folders) + 1
			}
			neutral += fmt.Sprintf("folder-%d/", folders[own])
		}
		paths = append(paths, fmt.Sprintf("%sdocument-%0*d%s", neutral, digits, i+1, extension(file.Name)))
	}
	return paths
}

// A member reads one of a bundle's files. Its errors say which.
type member struct {
	r    io.Reader
	path string
}

func (m member) Read(p []byte) (int, error) {
	n, err := m.r.Read(p)
	if err != nil && err != io.EOF {
		err = words.New("{file} has changed since it was checked, or cannot be read, so nothing was sent. When it is ready, choose the files again.", m.path)
	}
	return n, err
}

// checkBundle is checkDocument for each of a bundle's files.
func (c *Client) checkBundle(d *Document) error {
	for i, file := range d.Files {
		err := c.checkDocument(file, d.SentAs(i))
		file.rest()
		if err != nil {
			return words.New("Nothing was sent, because {file} has words of your codename in it, or in its name. Choose the files again without it.", file.Path)
		}
	}
	return nil
}

// Hidden returns the file or folder that hides a path within a chosen folder, or nothing. The source
// has not seen such files, and they often hold a user's name, or small copies of other pictures.
func Hidden(within string) string {
	names := strings.Split(within, "/")
	for i, name := range names {
		bySystem := slices.Contains([]string{"thumbs.db", "desktop.ini", "$recycle.bin", "system volume information"}, strings.ToLower(name)) // not translated
		if i > 0 && (bySystem || strings.HasPrefix(name, ".") || strings.HasPrefix(name, "~$")) {
			return path.Join(names[:i+1]...)
		}
	}
	return ""
}

// OpenBundle inspects files, and whole folders, where they lie. Within a folder it leaves out what is [Hidden], and
// whatever is not a plain file: a link may lead anywhere.
func OpenBundle(ctx context.Context, chosen []string) (*Document, error) {
	var found listing
	for _, top := range chosen {
		if err := found.add(top); err != nil {
			return nil, err
		}
	}
	var files []*Document
	for i, place := range found.places {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		file, err := OpenDocument(place)
		if err != nil {
			return nil, err
		}
		file.rest()
		file.Path = found.paths[i]
		files = append(files, file)
	}
	return NewBundle(files, found.skipped)
}

// A listing is made before any file is read, so that too much is refused at once.
type listing struct {
	places  []string // on this computer
	paths   []string // of the same files, from what was chosen
	skipped []string
	size    int64
}

func (l *listing) add(chosen string) error {
	whole, _ := filepath.Abs(chosen) // if that fails, so does the next
	top, err := filepath.EvalSymlinks(whole)
	if err != nil {
		return notFound(chosen)
	}
	return filepath.WalkDir(top, func(place string, entry fs.DirEntry, err error) error {
		if err != nil {
			return errors.Join(cannotRead(place), err)
		}
		below, _ := filepath.Rel(top, place) // it is below
		within := strings.TrimPrefix(filepath.ToSlash(filepath.Join(filepath.Base(whole), below)), "/")
		hidden := Hidden(within) != ""
		switch {
		case hidden && entry.IsDir():
			l.skipped = append(l.skipped, within)
			return fs.SkipDir
		case entry.IsDir():
			return nil
		case hidden || !entry.Type().IsRegular():
			l.skipped = append(l.skipped, within)
			return nil
		}
		return l.addFile(place, within, entry)
	})
}

func (l *listing) addFile(place, within string, entry fs.DirEntry) error {
	info, err := entry.Info()
	if err != nil {
		return errors.Join(cannotRead(place), err)
	}
	l.places = append(l.places, place)
	l.paths = append(l.paths, within)
	l.size += info.Size()
	return CheckAmount(len(l.places), l.size)
}

// CheckAmount says whether so many files, of that size in all, are more than one bundle takes.
func CheckAmount(files int, size int64) error {
	switch {
	case files > bundle.MaxFiles:
		return bundle.ErrTooMany
	case size > lanternpost.MaxDocument:
		return lanternpost.ErrTooLarge
	}
	return nil
}

// A localFile is opened when it is read, since a bundle has more files than a program may have open.
type localFile struct {
	path string

	mu   sync.Mutex
	open *os.File
}

func (f *localFile) ReadAt(p []byte, offset int64) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open == nil {
		f.open, err = os.Open(f.path)
	}
	if err != nil {
		return 0, err
	}
	return f.open.ReadAt(p, offset)
}

func (f *localFile) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open != nil {
		err = f.open.Close()
	}
	f.open = nil
	return err
}

// rest lets go of a local file until it is next read.
func (d *Document) rest() {
	if f, local := d.content.(*localFile); local {
		f.Close()
	}
}
