package replica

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

// giveToNode gives a new tree of files in dir to the user who runs the node, if this
// process is root, as an operator's command may be. That user is whoever owns dir.
// If root does, it is whoever owns the key's file, who then needs dir too.
func giveToNode(cfg Config, dir, tree string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var owner unix.Stat_t
	if err := unix.Stat(dir, &owner); err != nil {
		return err
	}
	if owner.Uid == 0 && cfg.KeyFile != "" {
		if err := unix.Stat(cfg.KeyFile, &owner); err != nil {
			return err
		}
		if owner.Uid != 0 && dir == cfg.Dir {
			if err := os.Chown(dir, int(owner.Uid), int(owner.Gid)); err != nil {
				return err
			}
		}
	}
	return filepath.WalkDir(tree, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}

// links returns how many names a file has, or -1 if that is not known.
func links(file *os.File) int {
	var info unix.Stat_t
	if unix.Fstat(int(file.Fd()), &info) != nil {
		return -1
	}
	return int(info.Nlink)
}

// lockAlone takes the lock that the database takes on its file, if that is free.
func lockAlone(file *os.File) bool {
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}
