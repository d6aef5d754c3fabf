package diskroom

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A disk with no inodes left is as full as one with no blocks, and a folder of documents takes two for each. So the
// last few count as room: 4,096 of them as 512 MiB.
const (
	fewInodes  = 1 << 15
	inodeWorth = 128 << 10
)

// Of returns the room on the disk that a folder is on.
func Of(dir string) Room {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil || fs.Blocks == 0 {
		return unknown
	}
	r := Room{Size: int64(fs.Blocks) * int64(fs.Bsize), Free: int64(fs.Bavail) * int64(fs.Bsize)}
	if fs.Files > 0 && fs.Ffree < fewInodes { // a file system that has no fixed number says zero
		r.Free = min(r.Free, int64(fs.Ffree)*inodeWorth)
	}
	return r
}

// MountPoint returns the top of the file system that a folder is on, or nothing if the folder is not there.
func MountPoint(dir string) string {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	var folder, above unix.Stat_t
	if err != nil || unix.Stat(dir, &folder) != nil {
		return ""
	}
	for dir != "/" && unix.Stat(filepath.Dir(dir), &above) == nil && above.Dev == folder.Dev {
		dir = filepath.Dir(dir)
	}
	return dir
}
