//go:build unix

package unpack

import (
	"crypto/rand"
	"errors"
	"math"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/durable"
)

// FreeRoom returns how many bytes this user may still put on a folder's disk. One that reports no size gives [ErrNoSize], and no bound.
func FreeRoom(folder string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(folder, &disk)
	if err == nil && disk.Blocks == 0 {
		return math.MaxInt64, ErrNoSize
	}
	return int64(disk.Bavail) * int64(disk.Bsize), err
}

// clusterSize measures what a short file takes in an empty folder. A disk's own figure is too small on some, such as ext4 with bigalloc.
func clusterSize(folder string) (int64, error) {
	probe := filepath.Join(folder, "probe")
	if err := durable.Create(probe, []byte(strings.Repeat(rand.Text(), 100)), 0o600); err != nil {
		return 0, err
	}
	var info unix.Stat_t
	err := errors.Join(unix.Stat(probe, &info), durable.Remove(probe))
	return info.Blocks * 512, err
}
