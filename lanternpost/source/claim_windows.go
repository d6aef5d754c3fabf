package source

import (
	"os"
	"path/filepath"
	"syscall"
)

// tryClaim opens a file that nobody else may, and that goes when it is closed, or its process ends.
func tryClaim(dir string) (release func(), err error) {
	const (
		deleteOnClose    = 0x04000000
		sharingViolation = syscall.Errno(32)
	)
	name, err := syscall.UTF16PtrFromString(filepath.Join(dir, "lanternpost-in-use"))
	if err != nil {
		return nil, err
	}
	file, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, 0, nil, syscall.OPEN_ALWAYS, deleteOnClose, 0)
	if err == sharingViolation {
		return nil, errInUse
	}
	if err != nil {
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return func() { syscall.CloseHandle(file) }, nil
}
