package main

import (
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
)

func TestAFailedBackupDoesNotHaveARestoreToAnEmptyFolderDeleteAgain(t *testing.T) {
	virtual.Test(t, testAFailedBackupDoesNotHaveARestoreToAnEmptyFolderDeleteAgain)
}

func testAFailedBackupDoesNotHaveARestoreToAnEmptyFolderDeleteAgain(t *testing.T) {
	ctx := t.Context()
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, backUp(t, left.full, ""))
	must.Succeed(t, os.CopyFS("old", left.deletions))
	const choice = "CHOICE-memo"
	must.Succeed(t, archive.Folder("old").Put(ctx, choice, 0, nil))
	if backUp(t, left.emptied, "exit 1") == nil {
		t.Fatal("the later backup succeeds")
	}
	standIn(t, left.full, "")
	restoreTo := func(folder string) map[string]bool {
		must.Succeed(t, restoreCmd{configArg: configArg{folder + ".toml"}, Folder: "backup"}.Run(ctx))
		return must.Get(archive.ListNames(ctx, archive.Folder(folder)))(t)
	}
	var memos []string
	for path := range left.deletions {
		memos = append(memos, strings.Split(path, "/")[1])
	}
	for range 2 { // as for each of two cells
		if names := restoreTo("new"); names[memos[0]] || names[memos[1]] || !names[choice] {
			t.Errorf("the empty folder is given %v, and the deletions are %v", names, memos)
		}
	}
	if names := restoreTo("old"); !names[memos[0]] || !names[memos[1]] || names["gaps-memo"] {
		t.Errorf("the sound folder is left with %v", names)
	}
	must.Succeed(t, archive.Folder("old").Delete(ctx, memos[0]))
	if !restoreTo("old")["gaps-memo"] {
		t.Error("a folder that has lost a deletion passes for whole")
	}
}

func TestABackupHidesNoLostMemoFromAnEarlierSpool(t *testing.T) {
	virtual.Test(t, testABackupHidesNoLostMemoFromAnEarlierSpool)
}

func testABackupHidesNoLostMemoFromAnEarlierSpool(t *testing.T) {
	ctx := t.Context()
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, backUp(t, left.full, ""))
	must.Succeed(t, os.Link("backup/"+spoolBackup, "backup/monday"))
	const choice = "CHOICE-memo"
	must.Succeed(t, archive.Folder("old").Put(ctx, choice, 0, nil))
	must.Succeed(t, backUp(t, left.emptied, ""))
	must.Succeed(t, archive.Folder("old").Delete(ctx, choice))
	must.Succeed(t, backUp(t, left.emptied, ""))
	restore := func() map[string]bool {
		must.Succeed(t, restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup"}.Run(ctx))
		return must.Get(archive.ListNames(ctx, archive.Folder("old")))(t)
	}
	if restore()["gaps-memo"] {
		t.Error("a spool from after the loss is doubted")
	}
	must.Succeed(t, os.Rename("backup/monday", "backup/"+spoolBackup))
	if names := restore(); !names[choice] || !names["gaps-memo"] {
		t.Errorf("a spool from before the loss is restored with %v", names)
	}
}
