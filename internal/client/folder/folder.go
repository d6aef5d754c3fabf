// Package folder is the store in a source's folder: a small encrypted map from keys to values,
// changed in atomic commits. It is kept as one log file, which is rewritten when it has grown.
//
// It promises that a commit that returned nil survives a crash or a power cut, that any other
// commit happened in full or not at all, that damage is reported and never read as data, and that
// once a folder has been opened again its earlier opener can commit nothing. A commit costs two
// fsyncs, and between commits a Folder holds no descriptor.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.org/wick/internal/base/durable"
)

const (
	logName  = "session"
	tempName = "session.new"
	lockName = "lock"

	// slack is how far a log may outgrow twice its contents before it is rewritten. It spreads a
	// rewrite's fsyncs over a hundred small commits, and bounds how long deleted values stay.
	slack = 32 << 10

	// maxBusy bounds the threads and descriptors that a slow disk can tie up in one process.
	maxBusy = 256
)

var (
	ErrWrongKey = errors.New("the key does not open this folder: check the key")
	ErrDamaged  = errors.New("the folder is damaged: erase it and open a new session")
	ErrTaken    = errors.New("the folder was opened or erased by another program: use only one at a time")
)

var busy = make(chan struct{}, maxBusy)

// A Change sets a key, or deletes it if Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// A Folder is an open folder. It is safe for concurrent use.
type Folder struct {
	dir string
	key [32]byte

	writing sync.Mutex // guards the next three, and is held across the disk's work
	log     *log       // nil until there is a file
	live    int64      // bytes in values
	err     error      // what a failed write left on disk is unknown, so nothing may follow it

	mu     sync.RWMutex
	values map[string][]byte
}

// Open opens the folder at dir. If there is none, the first commit makes it. If dir is empty,
// the Folder is in memory alone.
func Open(dir string, key [32]byte) (*Folder, error) {
	f := &Folder{dir: dir, key: key, values: map[string][]byte{}}
	if _, err := os.Stat(filepath.Join(dir, logName)); dir == "" || errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	unlock, err := Lock(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	f.values, err = Read(dir, key)
	if err != nil {
		return nil, err
	}
	for k, v := range f.values {
		f.live += size(k, v)
	}
	// Rewriting drops a torn tail and fences out the last opener. It also makes sure that what was
	// just read is on the disk: after a failed fsync it may be only in the kernel's cache.
	if err := f.rewrite(f.values); err != nil {
		return nil, err
	}
	return f, nil
}

// Read returns a folder's contents and changes nothing.
func Read(dir string, key [32]byte) (map[string][]byte, error) {
	file, err := os.ReadFile(filepath.Join(dir, logName))
	if err != nil {
		return nil, err
	}
	values, err := parseLog(file, key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return values, nil
}

// Get returns a key's committed value, which must not be changed, or nil.
func (f *Folder) Get(key string) []byte {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.values[key]
}

// Keys returns the committed keys that start with prefix, in order.
func (f *Folder) Keys(prefix string) []string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	var keys []string
	for k := range f.values {
		if strings.HasPrefix(k, prefix) {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return keys
}

// Commit makes the changes, in order, and keeps their values. After one error every commit fails.
func (f *Folder) Commit(changes []Change) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.err != nil {
		return f.err
	}
	f.err = f.write(changes)
	if f.err != nil {
		return f.err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range changes {
		f.live += size(c.Key, c.Value) - size(c.Key, f.values[c.Key])
		apply(f.values, c)
	}
	return nil
}

func (f *Folder) write(changes []Change) error {
	if f.dir == "" {
		return nil
	}
	if f.log == nil {
		if err := makeDir(f.dir); err != nil {
			return err
		}
	}
	unlock, err := Lock(f.dir)
	if err != nil {
		return err
	}
	defer unlock()

	file, err := os.OpenFile(filepath.Join(f.dir, logName), os.O_RDWR, 0)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && f.log == nil:
		return f.rewriteWith(changes)
	case missing:
		return ErrTaken
	case err != nil:
		return err
	}
	// Whoever opens a folder rewrites its log under a fresh salt. So another header means a later opener.
	if f.log == nil || !f.log.heads(file) {
		return errors.Join(ErrTaken, file.Close())
	}
	if f.log.end > 2*f.live+slack {
		file.Close() // only read, and Windows renames nothing over an open file
		return f.rewriteWith(changes)
	}
	return errors.Join(f.log.append(file, changes), file.Close())
}

func (f *Folder) rewriteWith(changes []Change) error {
	values := maps.Clone(f.values)
	for _, c := range changes {
		apply(values, c)
	}
	return f.rewrite(values)
}

// rewrite replaces the log with a new one that holds just values.
func (f *Folder) rewrite(values map[string][]byte) error {
	changes := make([]Change, 0, len(values))
	for k, v := range values {
		changes = append(changes, Change{k, v})
	}
	temp := filepath.Join(f.dir, tempName)
	file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	log, err := startLog(file, f.key, changes)
	if err := durable.Replace(filepath.Join(f.dir, logName), file, err); err != nil {
		return err
	}
	f.log = log
	return nil
}

// Erase destroys what the folder at dir holds, and removes dir unless it has other files in it.
func Erase(dir string) error {
	unlock, err := Lock(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	err = errors.Join(shred(filepath.Join(dir, logName)), shred(filepath.Join(dir, tempName)))
	unlock()
	err = errors.Join(err, durable.Remove(filepath.Join(dir, lockName)))
	if err != nil {
		return err
	}
	if others, err := os.ReadDir(dir); err != nil || len(others) > 0 {
		return err
	}
	return durable.RemoveEmpty(dir)
}

// shred overwrites a log's salt, without which even the right key cannot read the rest, and
// removes the log.
func shred(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, headerSize))
	err = errors.Join(err, file.Sync())
	if errors.Is(err, syscall.ENOSPC) {
		err = nil // a disk that needs room for this does not overwrite in place, so nothing was to be gained
	}
	return errors.Join(err, file.Close(), durable.Remove(path))
}

// Lock keeps other processes out of dir for the length of one operation.
func Lock(dir string) (unlock func(), err error) {
	busy <- struct{}{}
	file, err := openLocked(filepath.Join(dir, lockName))
	if err != nil {
		<-busy
		return nil, err
	}
	return func() { file.Close(); <-busy }, nil
}

// makeDir makes dir and its missing parents, durably.
func makeDir(dir string) error {
	busy <- struct{}{}
	defer func() { <-busy }()
	return durable.MkdirAll(dir, 0o700)
}

func apply(values map[string][]byte, c Change) {
	if c.Value == nil {
		delete(values, c.Key)
	} else {
		values[c.Key] = c.Value
	}
}

func size(key string, value []byte) int64 {
	if value == nil {
		return 0
	}
	return int64(len(key) + len(value))
}
