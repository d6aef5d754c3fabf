// Package folder is what the editors' program keeps on its disk: a small file of keys under a passphrase, and an
// index of conversations under one of those keys.
//
// It promises that the disk shows only how many records there are and their sizes, that a crash leaves each file as
// one of its writes left it, and that only one program has a folder open.
package folder

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/version"
)

const (
	keysFile  = "keys"
	lockFile  = "lock"
	indexFile = "index"

	minPassphrase = 15 // characters, as for an account
	saltSize      = 16
	hashPasses    = 3
	hashLanes     = 4

	// lockWait outlasts the exit of a program that has just been stopped.
	lockWait = 2 * time.Second
)

// A thief of the laptop can guess without limit, so Argon2id takes four times the memory that a desk gives it.
var hashKiB uint32 = 256 << 10

// StretchLittle is for tests that make many folders, which then open only in such a test.
func StretchLittle() { hashKiB = 64 }

// Format is the first byte of the file of keys. It covers the index too.
var Format = version.Format{Name: "editor's folder", Oldest: 1, Newest: 2}

// Test for these with [errors.Is].
var (
	ErrPassphrase = errors.New("that is not this folder's passphrase, or its file of keys is damaged: type it again")
	ErrInUse      = errors.New("another lanternpost-editor has this folder open: stop that one first")
)

// A Folder is unlocked, and locked against other programs.
type Folder struct {
	dir    string
	lock   *bbolt.DB // empty: bbolt locks a file on every system
	header []byte    // the version and the salt
	cipher cipher.AEAD
	// typed is a hash of the passphrase, under a key that lasts for one run.
	typed, typedKey [32]byte
}

// Create makes a folder whose file of keys has a value, as JSON. It replaces none.
func Create(dir, passphrase string, keys any) error {
	if utf8.RuneCountInString(plain(passphrase)) < minPassphrase {
		return fmt.Errorf("the passphrase needs at least %d characters: five or six unrelated words are easy to remember", minPassphrase)
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	f := Folder{header: append(Format.Append(nil), salt...), cipher: stretch(passphrase, salt)}
	stored, err := f.encrypt(keys)
	if err != nil {
		return err
	}
	return durable.Create(filepath.Join(dir, keysFile), stored, 0o600)
}

// Unlock opens a folder, and reads its file of keys into a value.
func Unlock(dir, passphrase string, keys any) (*Folder, error) {
	if _, err := os.Stat(filepath.Join(dir, keysFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no editor's folder at %s: make one with `lanternpost-editor init`, or name yours with --dir", dir)
	}
	lock, err := openLock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir, lock: lock}
	rand.Read(f.typedKey[:])
	f.typed = keyed(f.typedKey, plain(passphrase))
	if err := f.read(passphrase, keys); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Folder) read(passphrase string, keys any) error {
	stored, err := os.ReadFile(filepath.Join(f.dir, keysFile))
	if err != nil {
		return err
	}
	rest, err := Format.Cut(stored)
	if err != nil {
		return err
	}
	if len(rest) < saltSize {
		return ErrPassphrase
	}
	f.cipher = stretch(passphrase, rest[:saltSize])
	text, err := f.cipher.Open(nil, nil, rest[saltSize:], stored[:len(stored)-len(rest)+saltSize])
	if err != nil {
		return ErrPassphrase
	}
	f.header = append(Format.Append(nil), rest[:saltSize]...) // each version only adds to the one before
	return json.Unmarshal(text, keys)
}

// Save replaces the file of keys, and returns once that outlasts a power cut.
func (f *Folder) Save(keys any) error {
	stored, err := f.encrypt(keys)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(f.dir, keysFile), stored, 0o600)
}

func (f *Folder) encrypt(keys any) ([]byte, error) {
	text, err := json.Marshal(keys)
	return f.cipher.Seal(slices.Clone(f.header), nil, text, f.header), err
}

// HasPassphrase reports whether a text is the folder's passphrase.
func (f *Folder) HasPassphrase(text string) bool { return keyed(f.typedKey, plain(text)) == f.typed }

// Close lets another program open the folder.
func (f *Folder) Close() error { return f.lock.Close() }

// plain makes a passphrase the same from any keyboard.
func plain(passphrase string) string { return strings.TrimSpace(norm.NFKC.String(passphrase)) }

func stretch(passphrase string, salt []byte) cipher.AEAD {
	return newCipher([32]byte(argon2.IDKey([]byte(plain(passphrase)), salt, hashPasses, hashKiB, hashLanes, 32)))
}

// newCipher returns AES-256-GCM, which puts a random nonce before each value. That is safe for 2^32 values.
func newCipher(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])              // the size is valid
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES's
	return aead
}

// guarded runs a use of bbolt, which panics or faults on a file that is damaged or cut short.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w (%v)", ErrDamaged, cause)
		}
	}()
	return use()
}

// openLock begins the file again if a full disk has cut it short. It holds nothing.
func openLock(path string) (*bbolt.DB, error) {
	const firstPages = 4
	if info, err := os.Stat(path); err == nil && info.Size() > 0 && info.Size() < int64(firstPages*os.Getpagesize()) {
		os.Truncate(path, 0) // if this fails, opening says why
	}
	return openBolt(path)
}

func openBolt(path string) (db *bbolt.DB, err error) {
	info, err := os.Stat(path)
	fresh := errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0
	err = guarded(func() error {
		db, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockWait, FreelistType: bbolt.FreelistMapType})
		return err
	})
	switch {
	case err == nil:
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, ErrInUse
	case fresh: // bbolt begins an empty file again, but not a part of one
		os.Truncate(path, 0)
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum), strings.Contains(err.Error(), "file size too small"):
		return nil, ErrDamaged
	}
	return db, err
}
