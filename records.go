package wick

import (
	"bytes"
	"strings"

	"example.org/wick/internal/client/folder"
)

// ReadRecords returns the application's records in a folder. It changes nothing and sends nothing.
// If the folder holds no session, the error wraps [io/fs.ErrNotExist].
func ReadRecords(dir string, key [32]byte) (map[string][]byte, error) {
	values, err := folder.Read(dir, key)
	if err != nil {
		return nil, err
	}
	records := map[string][]byte{}
	for key, value := range values {
		if key, ok := strings.CutPrefix(key, recordSpace); ok {
			records[key] = value
		}
	}
	return records, nil
}

// WriteRecords makes records the only ones in a folder, in one atomic write of any size. It is for an application
// that changes their format. It sends nothing, and takes the folder over as [Dial] does.
func WriteRecords(dir string, key [32]byte, records map[string][]byte) error {
	f, err := folder.Open(dir, key)
	if err != nil {
		return err
	}
	changes := deletions(f, recordSpace)
	for key, value := range records {
		changes = append(changes, folder.Change{Key: recordSpace + key, Value: bytes.Clone(value)})
	}
	return f.Commit(changes)
}

// dropSession is for [Config.Replace]. It does not bring back a folder that has been erased.
func dropSession(f *folder.Folder) error {
	if len(f.Keys("")) == 0 {
		return folder.ErrTaken
	}
	return f.Commit(deletions(f, stateSpace))
}

// deletions returns the changes that empty one space of a folder's keys.
func deletions(f *folder.Folder, space string) (changes []folder.Change) {
	for _, key := range f.Keys(space) {
		changes = append(changes, folder.Change{Key: key})
	}
	return changes
}
