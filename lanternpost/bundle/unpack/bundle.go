package unpack

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"example.org/wick/lanternpost/bundle"
)

const bundleStart = bundle.VersionEntry + "\x00"

// bundle writes a bundle's files into a folder, with a list of their hashes.
func (o *opener) bundle(r io.Reader, folder string) error {
	entries := tar.NewReader(r)
	if err := checkVersion(entries); err != nil {
		return err
	}
	if err := o.spend(2); err != nil { // the list, and the files' folder
		return err
	}
	var namer bundle.Namer
	var sums bytes.Buffer  // under the names that the files have here
	listed := sha256.New() // of the list that the bundle must have
	for {
		name, err := nextEntry(entries)
		if err != nil {
			return err
		}
		if name == bundle.SumsEntry {
			break
		}
		placed, err := o.place(&namer, name)
		if err != nil {
			return err
		}
		hash := sha256.New()
		if err := o.create(path.Join(folder, placed), io.TeeReader(entries, hash)); err != nil {
			return fmt.Errorf("it stopped at %s: %w", placed, err)
		}
		io.WriteString(listed, bundle.SumLine(hash.Sum(nil), name))
		sums.WriteString(bundle.SumLine(hash.Sum(nil), placed))
	}
	if err := checkEnd(entries, r, listed.Sum(nil)); err != nil {
		return err
	}
	_, err := o.write(path.Join(folder, bundle.SumsEntry), &sums)
	return err
}

// place returns where an entry is to be written, and takes room for the names that are new.
func (o *opener) place(namer *bundle.Namer, name string) (string, error) {
	wanted, inside := strings.CutPrefix(name, bundle.FilesFolder)
	if !inside || !fs.ValidPath(wanted) || len(wanted) > bundle.MaxPath {
		return "", fmt.Errorf("%w: it has the path %.100q", ErrMalformed, name)
	}
	before := namer.Names()
	placed, err := namer.Place(wanted)
	if err != nil {
		return "", err
	}
	return bundle.FilesFolder + placed, o.spend(namer.Names() - before)
}

// nextEntry takes only a plain file. One with holes, which could have any size, shows by its PAX records.
func nextEntry(entries *tar.Reader) (name string, err error) {
	h, err := entries.Next()
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	delete(h.PAXRecords, "path")
	delete(h.PAXRecords, "size")
	if h.Typeflag != tar.TypeReg || len(h.PAXRecords) > 0 {
		return "", fmt.Errorf("%w: %.100q is not a plain file", ErrMalformed, h.Name)
	}
	return h.Name, nil
}

func checkVersion(entries *tar.Reader) error {
	name, err := nextEntry(entries)
	if err != nil {
		return err
	}
	text, _ := io.ReadAll(io.LimitReader(entries, 8)) // the next entry meets any failure again
	number, err := strconv.ParseUint(strings.TrimSuffix(string(text), "\n"), 10, 8)
	if name != bundle.VersionEntry || err != nil {
		return fmt.Errorf("%w: it has no version", ErrMalformed)
	}
	return bundle.CheckVersion(int(number))
}

// checkEnd compares the list of hashes. It reads r to its end, since only then have age and zip checked it all.
func checkEnd(entries *tar.Reader, r io.Reader, want []byte) error {
	list := sha256.New()
	if _, err := io.Copy(list, entries); err != nil || !bytes.Equal(list.Sum(nil), want) {
		return fmt.Errorf("%w: its files are not those that it lists", ErrMalformed)
	}
	_, last := entries.Next()
	_, after := io.ReadFull(r, make([]byte, 1))
	if last != io.EOF || after != io.EOF {
		return fmt.Errorf("%w: it does not end with its list", ErrMalformed)
	}
	return nil
}
