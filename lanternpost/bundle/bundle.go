// Package bundle packs many files into one document: a tar file, which docs/lanternpost.md specifies.
//
// It promises that a bundle's bytes follow from its files' paths and contents alone, so that it tells
// nothing of the computer that packed it, and that packing holds no file in memory.
package bundle

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/wick/internal/base/version"
)

const (
	// MaxFiles is the most files in a bundle, and also the most folders. Both ends hold their names in memory.
	MaxFiles = 10_000
	// Suffix ends the name of a document that is a bundle.
	Suffix = ".bundle.tar"

	// VersionEntry comes first, and holds the version on one line.
	VersionEntry = "lanternpost-bundle"
	// FilesFolder has the source's files.
	FilesFolder = "files/"
	// SumsEntry comes last, and has a [SumLine] for each file.
	SumsEntry = "SHA256SUMS"

	block = 512
)

var format = version.Format{Name: "bundle", Oldest: 1, Newest: 1}

// CheckVersion says whether this program can open a bundle of that version.
func CheckVersion(number int) error { return format.Check(number) }

// ErrTooMany is for more than [MaxFiles] files, or folders.
var ErrTooMany = errors.New("a bundle may have up to 10,000 files, and as many folders")

var errSize = errors.New("a file's size has changed")

// A File is one to pack.
type File struct {
	Path string // with slashes; it is packed under what a [Namer] makes of that
	Size int64
	// Open is called when the file's turn comes.
	Open func() io.Reader
}

// A Bundle is some files, ready to be packed.
type Bundle struct{ files []File }

// New returns the bundle of some files, in their order.
func New(files []File) (*Bundle, error) {
	b := &Bundle{slices.Clone(files)}
	var namer Namer
	for i, f := range files {
		placed, err := namer.Place(f.Path)
		if err != nil {
			return nil, err
		}
		b.files[i].Path = placed
	}
	return b, nil
}

// Name is what to call the document. It is in English, which gives away no language.
func (b *Bundle) Name() string {
	if len(b.files) == 1 {
		return "1-file" + Suffix
	}
	return fmt.Sprint(len(b.files), "-files", Suffix)
}

// Path returns the path under which the ith file is packed.
func (b *Bundle) Path(i int) string { return b.files[i].Path }

// Size returns how many bytes [Bundle.Reader] gives.
func (b *Bundle) Size() int64 {
	size := int64(len(start()))
	var sums []byte
	for _, f := range b.files {
		size += int64(len(header(FilesFolder+f.Path, f.Size))+len(padding(f.Size))) + f.Size
		sums = append(sums, SumLine(make([]byte, sha256.Size), FilesFolder+f.Path)...)
	}
	return size + int64(len(end(sums)))
}

// Reader packs the files as it is read.
func (b *Bundle) Reader() io.Reader {
	var sums bytes.Buffer
	pieces := []io.Reader{bytes.NewReader(start())}
	for _, f := range b.files {
		pieces = append(pieces, &deferred{open: func() (io.Reader, error) { return f.entry(&sums), nil }})
	}
	last := &deferred{open: func() (io.Reader, error) { return bytes.NewReader(end(sums.Bytes())), nil }}
	return io.MultiReader(append(pieces, last)...)
}

// entry reads a file's part of the bundle, and then adds its line to sums.
func (f File) entry(sums *bytes.Buffer) io.Reader {
	name := FilesFolder + f.Path
	hash := sha256.New()
	content := &io.LimitedReader{R: f.Open(), N: f.Size + 1}
	finish := func() (io.Reader, error) {
		if content.N != 1 {
			return nil, errSize
		}
		sums.WriteString(SumLine(hash.Sum(nil), name))
		return bytes.NewReader(padding(f.Size)), nil
	}
	return io.MultiReader(bytes.NewReader(header(name, f.Size)), io.TeeReader(content, hash), &deferred{open: finish})
}

// SumLine is a file's line in [SumsEntry], as sha256sum writes it.
func SumLine(hash []byte, name string) string { return fmt.Sprintf("%x  %s\n", hash, name) }

func start() []byte { return smallEntry(VersionEntry, fmt.Appendln(nil, format.Newest)) }

func end(sums []byte) []byte { return append(smallEntry(SumsEntry, sums), make([]byte, 2*block)...) }

func smallEntry(name string, content []byte) []byte {
	size := int64(len(content))
	return slices.Concat(header(name, size), content, padding(size))
}

// header has no owner and no time.
func header(name string, size int64) []byte {
	var b bytes.Buffer
	// PAX has room for any size, and for every name that a Namer gives.
	tar.NewWriter(&b).WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: size, Mode: 0o600, Format: tar.FormatPAX})
	return b.Bytes()
}

func padding(size int64) []byte { return make([]byte, -size&(block-1)) }

// A deferred reader is opened when it is first read.
type deferred struct {
	open func() (io.Reader, error)
	r    io.Reader
}

func (d *deferred) Read(p []byte) (n int, err error) {
	if d.r == nil {
		d.r, err = d.open()
	}
	if err != nil {
		return 0, err
	}
	return d.r.Read(p)
}
