package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

func TestARehearsalCallsNoDeskAndLeavesNothingToServeFrom(t *testing.T) {
	virtual.Test(t, testARehearsalCallsNoDeskAndLeavesNothingToServeFrom)
}

func testARehearsalCallsNoDeskAndLeavesNothingToServeFrom(t *testing.T) {
	layFolders(t, "old").Close()
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, backUp(t, left.full, ""))
	standIn(t, left.full, "touch called")
	rehearsal := restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", Rehearse: true}
	must.Succeed(t, rehearsal.Run(t.Context()))
	if exists("called") || exists("spool/member") {
		t.Error("it has called the desks, or left a spool")
	}
	if files, _ := os.ReadDir("new"); len(files) > 0 {
		t.Errorf("it has written %v", files)
	}
	for path := range left.archive {
		must.Succeed(t, os.Remove("backup/archive/"+path))
	}
	must.Succeed(t, os.RemoveAll("new"))
	if err := rehearsal.Run(t.Context()); !errors.Is(err, archive.ErrLost) {
		t.Errorf("with parts missing it gives %v", err)
	}
}

func TestAWholeBackupRemovesOnlyTheIncompleteOnesThatItFollowsFrom(t *testing.T) {
	virtual.Test(t, testAWholeBackupRemovesOnlyTheIncompleteOnesThatItFollowsFrom)
}

func testAWholeBackupRemovesOnlyTheIncompleteOnesThatItFollowsFrom(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, backUp(t, left.empty, ""))
	const earlier = "backup/spool.next.incomplete"
	const later = earlier + ".kept-1"
	must.Succeed(t, errors.Join(os.WriteFile(earlier, left.empty, 0o600), os.WriteFile(later, left.emptied, 0o600)))
	must.Succeed(t, backUp(t, left.full, ""))
	if exists(earlier) || !exists(later) {
		t.Errorf("the earlier one is there: %t; the later one: %t", exists(earlier), exists(later))
	}
}

func TestABackupKeepsOutOfAFolderThatAnotherMachineWritesTo(t *testing.T) {
	virtual.Test(t, testABackupKeepsOutOfAFolderThatAnotherMachineWritesTo)
}

func testABackupKeepsOutOfAFolderThatAnotherMachineWritesTo(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, left.empty, "cp backup/"+lockFile+" own"))
	must.Succeed(t, os.WriteFile("backup/"+lockFile, []byte("desk2.example.org"), 0o600))
	if err := backUp(t, left.empty, ""); err == nil || !strings.Contains(err.Error(), "desk2") {
		t.Errorf("it gives %v", err)
	}
	must.Succeed(t, os.Rename("own", "backup/"+lockFile)) // as a backup that was killed here leaves it
	if createLockFile("backup/"+lockFile, false) == nil {
		t.Error("with no locks, it takes this machine's other backup for dead")
	}
	must.Succeed(t, backUp(t, left.empty, ""))
}

func TestSealingFailsWhileAnythingWaitsInTheClear(t *testing.T) {
	var said strings.Builder
	if err := printStored(&said, newsroom.Stored{Sealed: 1, Waiting: 1}); err == nil || strings.Contains(said.String(), "destroy") {
		t.Errorf("it gives %v, and says %s", err, &said)
	}
}
