//go:build unix

package drafts

import (
	"os"
	"path/filepath"
	"syscall"
)

// inherit gives what root has made to the owner of its directory. An operator's command runs as root, and the node as another user.
func inherit(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	dir, err := os.OpenRoot(filepath.Dir(path)) // so that the owner and the change are of one directory, whatever is renamed
	if err != nil {
		return err
	}
	defer dir.Close()
	info, err := dir.Stat(".")
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	if made, err := dir.Lstat(filepath.Base(path)); err != nil || made.Sys().(*syscall.Stat_t).Uid != 0 { // some disks choose the owner themselves
		return err
	}
	return dir.Lchown(filepath.Base(path), int(owner.Uid), int(owner.Gid))
}
