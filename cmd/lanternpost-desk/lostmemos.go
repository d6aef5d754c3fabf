package main

// No desk deletes a memo, so one in a backup's list of what is deleted was lost, or left behind to undo a deletion. The
// spool that was saved with the list has no need of it. Any other may, so a list that has a memo names its spool too.

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const spoolNamePrefix = "spool-sha256-"

func isMemo(name string) bool { return strings.HasSuffix(name, "-memo") }

func hasMemo(deleted map[string]bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(deleted)), isMemo)
}

// spoolName is what the list calls a spool's backup, under whatever name that is kept.
func spoolName(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return fmt.Sprintf("%s%x", spoolNamePrefix, sum.Sum(nil)), err
}

// nameSpool has a list name the spool that has just been saved, if it must, and no other.
func (c backupCmd) nameSpool(deleted map[string]bool) error {
	maps.DeleteFunc(deleted, func(name string, _ bool) bool { return strings.HasPrefix(name, spoolNamePrefix) })
	if !hasMemo(deleted) {
		return nil
	}
	name, err := spoolName(filepath.Join(c.Folder, spoolBackup))
	if err == nil {
		deleted[name] = true
	}
	return err
}

// listLostMemos has k list the memos that the archive had lost, unless a spool is known to be later than that.
func (k keptArchive) listLostMemos(spool string) error {
	if !hasMemo(k.deleted) {
		return nil
	}
	name, err := spoolName(spool)
	if err == nil && !k.deleted[name] {
		maps.DeleteFunc(k.deleted, func(name string, _ bool) bool { return isMemo(name) })
	}
	return err
}
