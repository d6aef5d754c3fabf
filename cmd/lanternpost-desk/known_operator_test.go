//go:build slowbugs

package main

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestABackupDoesNotTakeTheLiveFolderForItsOwn(t *testing.T) {
	if known.Bug(t, "1234", "the backup has taken the live folder") {
		return
	}
	layFolders(t, "backup/archive")
	checkArchive := func() error {
		_, err := must.Get(loadConfig("old.toml"))(t).checkArchive(t.Context())
		return err
	}
	must.Succeed(t, checkArchive())
	if backUp(t, left.empty, "") == nil {
		t.Error("the backup has taken the live folder, and succeeds with nothing copied")
	}
	if err := checkArchive(); err != nil {
		t.Errorf("the backup has taken the live folder from the desk: %v", err)
	}
}
