package folder

import (
	"io"
	"os"
	"sync"
)

// oneAtATime stands in for a lock on a file. A browser's storage keeps other tabs out by itself.
var oneAtATime sync.Mutex

type lockedFile struct{ *os.File }

func openLocked(path string) (io.Closer, error) {
	oneAtATime.Lock()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		oneAtATime.Unlock()
		return nil, err
	}
	return lockedFile{file}, nil
}

func (f lockedFile) Close() error {
	defer oneAtATime.Unlock()
	return f.File.Close()
}
