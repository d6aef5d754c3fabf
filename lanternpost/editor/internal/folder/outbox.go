package folder

// The outbox has the bytes of the files that are on their way to a desk. Each has a key of its own, which the file of keys keeps.

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"example.org/wick/internal/base/durable"
)

const outboxDir = "outbox"

// ErrNoCopy means that a file's bytes are missing from the outbox, or are damaged.
var ErrNoCopy = errors.New("its copy on this computer is missing or damaged")

func copyName(key [32]byte) string {
	sum := keyed(key, "name")
	return hex.EncodeToString(sum[:16])
}

func (f *Folder) copyPath(key [32]byte) string { return filepath.Join(f.dir, outboxDir, copyName(key)) }

// PutCopy returns once some bytes outlast a power cut.
func (f *Folder) PutCopy(key [32]byte, content []byte) error {
	if err := durable.MkdirAll(filepath.Join(f.dir, outboxDir), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(f.copyPath(key), newCipher(keyed(key, "bytes")).Seal(nil, nil, content, nil), 0o600)
}

// Copy returns the bytes that were put under a key.
func (f *Folder) Copy(key [32]byte) ([]byte, error) {
	stored, err := os.ReadFile(f.copyPath(key))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	content, err := newCipher(keyed(key, "bytes")).Open(nil, nil, stored, nil)
	if err != nil {
		return nil, ErrNoCopy
	}
	return content, nil
}

// RemoveCopy frees a copy's room. If it fails, the next [Folder.SweepCopies] does.
func (f *Folder) RemoveCopy(key [32]byte) { durable.Remove(f.copyPath(key)) }

// SweepCopies removes all but those of some keys. No copy may be put meanwhile.
func (f *Folder) SweepCopies(kept [][32]byte) {
	files, _ := os.ReadDir(filepath.Join(f.dir, outboxDir)) // mostly there is none
	for _, file := range files {
		if !slices.ContainsFunc(kept, func(key [32]byte) bool { return copyName(key) == file.Name() }) {
			durable.Remove(filepath.Join(f.dir, outboxDir, file.Name()))
		}
	}
}
