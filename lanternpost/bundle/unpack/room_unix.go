//go:build unix

package unpack

import "golang.org/x/sys/unix"

// FreeRoom returns how many bytes this user may still put on a folder's disk.
func FreeRoom(folder string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(folder, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err
}
