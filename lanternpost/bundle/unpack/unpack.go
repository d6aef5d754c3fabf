// Package unpack opens a bundle, an export or a sealed document into a new folder, and checks it. It needs no network.
//
// The file may be a trap. The package promises to make only plain files and folders, all inside that folder; to write
// no more of their bytes than the file itself has; and to take no more room than it is given.
package unpack

import (
	"archive/zip"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/bundle"
)

// Test for these with [errors.Is].
var (
	ErrRoom      = errors.New("it needs more room than it may take")
	ErrNoSize    = errors.New("its disk does not say how much room it has")
	ErrMalformed = errors.New("it is damaged, or was not made by Lanternpost")
	ErrNoKey     = errors.New("it is sealed, and to none of the keys that were given: only a key that the masthead had under `recipients` or `documents` when it was sent can open it, such as the safe's spare")
)

// Options say how to open a file.
type Options struct {
	Keys []age.Identity
	// Room is the most bytes of the disk to take. See [FreeRoom].
	Room int64
}

// A Report says what is in the folder.
type Report struct {
	Files int
	Bytes int64
	// Unopened has an error for each of an export's documents that is in the folder only as it came.
	Unopened []error
	// These count the entries whose text or document an export lacks: the newsroom had lost them,
	// the editor who made it had no key to them, or they did not verify.
	Lost, Closed, Forged int
}

// Open makes folder, which must not exist, from a file. After an error there is no folder.
func Open(ctx context.Context, file, folder string, options Options) (Report, error) {
	in, err := os.Open(file)
	if err != nil {
		return Report{}, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return Report{}, errors.New("it is not a file: give the one that you downloaded")
	}
	folder = filepath.Clean(folder)
	if _, err := os.Lstat(folder); err == nil {
		return Report{}, fmt.Errorf("%s exists already: name a new folder", folder)
	}
	if info.Size() > options.Room {
		return Report{}, ErrRoom
	}
	// Under this name, what a crash leaves is not taken for the whole.
	unfinished, err := os.MkdirTemp(filepath.Dir(folder), "unfinished-")
	if err != nil {
		return Report{}, err
	}
	defer durable.RemoveAll(unfinished)
	root, err := os.OpenRoot(unfinished)
	if err != nil {
		return Report{}, err
	}
	o := &opener{ctx: ctx, root: root, keys: options.Keys, room: options.Room - info.Size()}
	o.cluster, err = clusterSize(unfinished)
	if err == nil {
		err = o.open(io.NewSectionReader(in, 0, info.Size()), filepath.Base(file))
	}
	if err := errors.Join(err, root.Close()); err != nil {
		return Report{}, err
	}
	if err := durable.SyncTree(unfinished); err != nil {
		return Report{}, err
	}
	return o.Report, durable.Rename(unfinished, folder)
}

type opener struct {
	Report
	ctx     context.Context
	root    *os.Root
	keys    []age.Identity
	room    int64 // for names: the bytes have theirs
	cluster int64 // the least that a file takes of this disk
	// fromEditor says of each position that has a file in an export whether an editor sent that.
	fromEditor map[string]bool
}

const (
	ageStart = "age-encryption.org/"
	// An export begins with this entry, whose name is at this offset.
	exportStart  = "conversation.txt"
	exportOffset = 30
	// maxListing is many times the list of the most documents that a conversation can have.
	maxListing = 32 << 20
	// nameCost is the least that a file or a folder counts for besides its bytes. On ext4 there is one inode to so many.
	nameCost = 16 << 10
)

func hasAt(r io.ReaderAt, offset int64, text string) bool {
	found := make([]byte, len(text))
	r.ReadAt(found, offset) // whatever reads it next meets any failure again
	return string(found) == text
}

func (o *opener) open(r *io.SectionReader, name string) error {
	sealed := hasAt(r, 0, ageStart)
	if sealed {
		plain, size, err := age.DecryptReaderAt(r, r.Size(), o.keys...)
		if err != nil {
			return o.explain(err)
		}
		r = io.NewSectionReader(&readAhead{whole: io.NewSectionReader(plain, 0, size), next: -1}, 0, size)
	}
	entries, err := listExport(r, name)
	switch {
	case err != nil:
		return err
	case entries != nil:
		return o.export(entries, uint64(r.Size()))
	case hasAt(r, 0, bundleStart):
		return o.bundle(r, ".")
	case !sealed:
		return errors.New("it is not a bundle, an export or a sealed document")
	}
	name, _ = new(bundle.Namer).Place(strings.TrimSuffix(name, ".age")) // one is never too many
	return o.create(name, r)
}

// explain is for an error in unsealing.
func (o *opener) explain(err error) error {
	if _, noMatch := errors.AsType[*age.NoIdentityMatchError](err); noMatch || len(o.keys) == 0 {
		return ErrNoKey
	}
	return fmt.Errorf("it could not be unsealed, and may be damaged or cut short: %w", err)
}

// documentName is how a desk begins the name of a source's document. No source chooses that, and no export's name begins so.
var documentName = regexp.MustCompile(`^[0-9a-f]{16}-\d+-`)

// listExport returns nothing for any other file, such as a source's own archive of a chat.
func listExport(r *io.SectionReader, name string) ([]*zip.File, error) {
	if documentName.MatchString(name) || !hasAt(r, 0, "PK\x03\x04") || !hasAt(r, exportOffset, exportStart) {
		return nil, nil
	}
	listing := &metered{r, maxListing}
	z, err := zip.NewReader(listing, r.Size())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	listing.left = 1 << 62
	if len(z.File) < 2 || z.File[0].Name != exportStart || z.File[1].Name != "conversation.json" {
		return nil, nil
	}
	return z.File, nil
}

// export writes entries that may have so many bytes in all.
func (o *opener) export(entries []*zip.File, left uint64) error {
	o.fromEditor = map[string]bool{}
	for _, f := range entries {
		o.fromEditor[positionOf(f)] = false
		if f.UncompressedSize64 > left || !f.Mode().IsRegular() || !filepath.IsLocal(f.Name) {
			return fmt.Errorf("%w: %.100q is compressed, is a link, or leads out of the folder", ErrMalformed, f.Name)
		}
		left -= f.UncompressedSize64 // package zip gives no more than that
	}
	if err := o.readListing(entries[1]); err != nil {
		return err
	}
	for _, f := range entries {
		if err := o.exported(f); err != nil {
			return err
		}
	}
	return nil
}

// positionOf returns what the name of an export's document begins with.
func positionOf(f *zip.File) string {
	position, _, _ := strings.Cut(path.Base(f.Name), "-")
	return position
}

// exported writes an entry of an export. A source's document that does not open must not keep the others back.
func (o *opener) exported(f *zip.File) error {
	name, _ := new(bundle.Namer).Place(f.Name) // one is never too many, and an export numbers its own
	if err := o.spend(strings.Count(name, "/") + 1); err != nil {
		return err
	}
	write := func(how func(string, io.Reader) error) error {
		r, err := f.Open()
		if err != nil {
			return err
		}
		defer r.Close()
		return how(name, r)
	}
	if o.fromEditor[positionOf(f)] { // it is as it was sent, whatever its name
		return write(o.create)
	}
	opened := bundle.OpenedName(name)
	if _, err := o.root.Lstat(opened); err == nil {
		return fmt.Errorf("%w: it has %q twice", ErrMalformed, opened)
	}
	before := *o
	failure := write(o.document)
	if failure == nil {
		return nil
	}
	*o = before
	o.Unopened = append(o.Unopened, fmt.Errorf("%s: %w", name, failure))
	if err := o.root.RemoveAll(opened); err != nil {
		return err
	}
	return write(o.create)
}

// document unseals and unpacks one layer each. What is inside those is the source's own.
func (o *opener) document(name string, r io.Reader) (err error) {
	if strings.HasSuffix(name, ".age") {
		r, err = age.Decrypt(r, o.keys...)
	}
	if err != nil {
		return o.explain(err)
	}
	unsealed := strings.TrimSuffix(name, ".age")
	content := bufio.NewReader(r)
	start, _ := content.Peek(len(bundleStart)) // reading on meets any failure again
	if strings.HasSuffix(unsealed, bundle.Suffix) && (string(start) == bundleStart || bundleName.MatchString(unsealed)) {
		return o.bundle(content, bundle.OpenedName(name))
	}
	return o.create(unsealed, content)
}

// bundleName is what the source's program calls a bundle. Such a file is one however it begins, and so may be a damaged one.
var bundleName = regexp.MustCompile(`\d-\d+-files?` + regexp.QuoteMeta(bundle.Suffix) + `$`)

func (o *opener) spend(names int) error {
	o.room -= int64(names) * max(nameCost, o.cluster)
	if o.room < 0 {
		return ErrRoom
	}
	return nil
}

// create writes a new file, and counts it.
func (o *opener) create(name string, r io.Reader) error {
	size, err := o.write(name, r)
	o.Files++
	o.Bytes += size
	return err
}

func (o *opener) write(name string, r io.Reader) (size int64, err error) {
	if err := o.root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return 0, err
	}
	f, err := o.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	size, err = io.Copy(f, interruptible{o.ctx, r})
	return size, errors.Join(err, f.Close())
}

type interruptible struct {
	ctx context.Context
	r   io.Reader
}

func (i interruptible) Read(p []byte) (int, error) {
	if err := i.ctx.Err(); err != nil {
		return 0, err
	}
	return i.r.Read(p)
}

// A readAhead makes few large reads of many small ones that follow each other. Age takes a whole chunk's memory for each.
type readAhead struct {
	whole  *io.SectionReader
	next   int64
	buffer *bufio.Reader
}

func (a *readAhead) ReadAt(p []byte, offset int64) (int, error) {
	if offset != a.next {
		a.buffer = bufio.NewReaderSize(io.NewSectionReader(a.whole, offset, a.whole.Size()-offset), 256<<10)
	}
	n, err := io.ReadFull(a.buffer, p)
	a.next = offset + int64(n)
	return n, err
}

// A metered reader gives only so many bytes.
type metered struct {
	r    io.ReaderAt
	left int64
}

func (m *metered) ReadAt(p []byte, offset int64) (int, error) {
	m.left -= int64(len(p))
	if m.left < 0 {
		return 0, errors.New("its list of files is too long")
	}
	return m.r.ReadAt(p, offset)
}
