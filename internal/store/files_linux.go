package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// changedAt returns when a file was last written or copied. Unlike the time of
// its last change of content, this is one that no copying program can keep.
func changedAt(path string) time.Time {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return time.Time{}
	}
	return time.Unix(file.Ctim.Unix())
}

// giveToOwnerOf gives a tree of files to the user who owns dir, if this process is
// root. An operator may run a command as root, and the node then runs as that user.
func giveToOwnerOf(dir, tree string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var owner unix.Stat_t
	if err := unix.Stat(dir, &owner); err != nil {
		return err
	}
	return filepath.WalkDir(tree, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}
