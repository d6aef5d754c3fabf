package source

// A bundle is a Document that is made of others. It is packed as it is copied, so from there on it is one document like any other.

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"os"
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
func NewBundle(chosen []*Document, skipped []string) (*Document, error) {
	var files []*Document
	for _, file := range chosen {
		if !file.isSettings() {
			files = append(files, file)
			continue
		}
		skipped = append(skipped, file.Path)
		file.Close()
	}
	if len(files) == 0 {
		return nil, errNoFiles
	}
	// The order in which a disk lists them would tell of the disk.
	files = slices.SortedStableFunc(slices.Values(files), func(a, b *Document) int { return strings.Compare(a.Path, b.Path) })
	return Document{ID: rand.Text(), Files: files, Skipped: skipped}.packedAs(neutralPaths(files))
}

// isSettings reports whether a file is a conversation's own. Its copy would tie this device to the bundle, even without the codename.
func (d *Document) isSettings() bool {
	mark := make([]byte, len(settingsMark))
	if d.Name == settingsFile {
		d.content.ReadAt(mark, 1) // sending it meets any failure again
		d.rest()
	}
	return string(mark) == settingsMark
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
		err = Changed(m.path)
	}
	return n, err
}

// Changed is for a chosen file that is no longer there as it was.
func Changed(path string) error {
	return words.New("{file} has changed since it was checked, or cannot be read, so nothing was sent. When it is ready, choose the files again.", path)
}

// checkBundle is checkDocument for each of a bundle's files.
func (c *Client) checkBundle(ctx context.Context, d *Document) error {
	for i, file := range d.Files {
		err := c.checkDocument(ctx, file, d.SentAs(i))
		file.rest()
		if err := ctx.Err(); err != nil {
			return err
		}
		if err != nil {
			return words.New("Nothing was sent, because {file} has words of your codename in it, or in its name. Choose the files again without it.", file.Path)
		}
	}
	return nil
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
	info fs.FileInfo // as it was chosen

	mu   sync.Mutex
	open *os.File
}

func (f *localFile) ReadAt(p []byte, offset int64) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open == nil && !f.same() { // opening a pipe would wait for ever
		return 0, ErrChanged
	}
	if f.open == nil {
		f.open, err = os.Open(f.path)
	}
	if err != nil {
		return 0, err
	}
	return f.open.ReadAt(p, offset)
}

// same looks under the name, where an editor may have saved a new file. The file's number does not count, since
// FAT and exFAT change it unasked. Its hash is compared as it is read.
func (f *localFile) same() bool {
	now, err := os.Stat(f.path)
	return err == nil && now.Mode().IsRegular() && now.Size() == f.info.Size() && now.ModTime().Equal(f.info.ModTime())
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
