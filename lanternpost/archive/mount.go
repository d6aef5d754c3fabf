package archive

// A folder whose disk is not mounted looks like one that was emptied. Filling it would put the second copy on the desk's
// own disk. So a node remembers where each folder's disk was mounted, by path, since a device's number can change at each boot.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"example.org/wick/internal/base/diskroom"
	"example.org/wick/internal/base/durable"
)

// mountsFile is beside the spool. It is a JSON object, from each folder to its mount point.
const mountsFile = "archive-mounts"

// mountPoint is replaced by tests, which cannot mount anything.
var mountPoint = diskroom.MountPoint

// checkMounted fails if a is a folder that was on a disk which is no longer mounted.
func checkMounted(a Archive, dir string) error {
	folder, isFolder := a.(Folder)
	if !isFolder {
		return nil
	}
	path := filepath.Join(dir, mountsFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return unlessMissing(err)
	}
	var mounts map[Folder]string
	if err := json.Unmarshal(text, &mounts); err != nil {
		return fmt.Errorf("%s is damaged: see that the archives' disks are mounted, and remove it", path)
	}
	if was := mounts[folder]; was != "" && mountPoint(was) != was {
		return fmt.Errorf("its disk is no longer mounted at %s: mount that, or a new one. Only to fill the folder where it now is, remove %s", was, path)
	}
	return nil
}

// saveMounts notes where the disks of a's folders are mounted now, unless one fails its guard.
func saveMounts(ctx context.Context, a Archive, dir string) error {
	mounts := map[Folder]string{}
	for _, one := range Copies(a) {
		if folder, isFolder := unguarded(one).(Folder); isFolder {
			mounts[folder] = mountPoint(string(folder))
		}
	}
	path := filepath.Join(dir, mountsFile)
	text, _ := json.Marshal(mounts) // text always encodes
	if saved, _ := os.ReadFile(path); len(mounts) == 0 || bytes.Equal(saved, text) {
		return nil
	}
	if _, _, err := marked(ctx, a); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
