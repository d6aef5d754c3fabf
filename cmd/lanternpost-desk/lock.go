package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.org/wick/internal/base/durable"
)

// lockFile is in a backup's folder while that is being written, and names the machine that writes.
const lockFile = "being-written"

// lockFolder keeps a second backup out, whose spool would be put in place with the first one's parts.
//
// The system's lock ends with its holder, and children inherit it, since the one that writes the spool may outlive a backup
// that is killed. But some file systems have no locks, and on a shared one each machine may have its own. The file is for those.
func lockFolder(folder string) (unlock func(), err error) {
	lock, err := syscall.Open(folder, syscall.O_RDONLY, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", folder, err)
	}
	path := filepath.Join(folder, lockFile)
	err = syscall.Flock(lock, syscall.LOCK_EX|syscall.LOCK_NB)
	if err == syscall.EWOULDBLOCK {
		err = fmt.Errorf("another backup is being written to %s: wait until that has ended, or stop it", folder)
	} else {
		err = createLockFile(path, err == nil)
	}
	if err != nil {
		syscall.Close(lock)
		return nil, err
	}
	return func() {
		durable.Remove(path) // one that stays is as a killed backup's
		syscall.Close(lock)
	}, nil
}

// createLockFile takes over a file that this machine has left, if the system has shown that no other backup runs here.
func createLockFile(path string, aloneHere bool) error {
	machine, err := os.Hostname()
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_SYNC, 0o600)
	if errors.Is(err, fs.ErrExist) {
		holder, err := os.ReadFile(path)
		if err != nil || aloneHere && string(holder) == machine {
			return err
		}
		return fmt.Errorf("another backup may be writing to that folder, on the machine %q: wait until that has ended, or if none runs, remove %s", holder, path)
	}
	if err != nil {
		return err
	}
	_, err = f.WriteString(machine)
	if err := errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, durable.Remove(path))
	}
	return nil
}
