// Package plainfile is a few values in a file of JSON, and a random secret that is made with it. Many
// sessions and processes may use one at once: each change replaces it whole, and the last counts.
package plainfile

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/client/folder"
)

// mu guards every File.
var mu sync.Mutex

// A File is safe for concurrent use.
type File struct {
	path   string
	Secret []byte // 32 bytes, which never change
	Values map[string]json.RawMessage
}

// Open reads a file, and first makes it and its folder if need be.
func Open(path string) (*File, error) {
	mu.Lock()
	defer mu.Unlock()
	f := &File{path: path, Secret: make([]byte, 32), Values: map[string]json.RawMessage{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text, err = f.create()
	}
	if err != nil {
		return nil, err
	}
	f.Secret = nil
	if json.Unmarshal(text, f) != nil || len(f.Secret) != 32 || f.Values == nil {
		return nil, fmt.Errorf("%s is damaged: remove it to start afresh", path)
	}
	return f, nil
}

// create returns the text of a new file. Processes that start together take turns, so that all have the first one's secret.
func (f *File) create() ([]byte, error) {
	dir := filepath.Dir(f.path)
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	unlock, err := folder.Lock(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Stat(f.path); errors.Is(err, fs.ErrNotExist) {
		rand.Read(f.Secret)
		if err := f.write(); err != nil {
			return nil, err
		}
	}
	return os.ReadFile(f.path)
}

// Get returns a value's JSON, or nil.
func (f *File) Get(key string) []byte {
	mu.Lock()
	defer mu.Unlock()
	return f.Values[key]
}

// Put saves a value's JSON.
func (f *File) Put(key string, value []byte) error {
	mu.Lock()
	defer mu.Unlock()
	f.Values[key] = value
	return f.write()
}

func (f *File) write() error {
	text, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path, text, 0o600)
}
