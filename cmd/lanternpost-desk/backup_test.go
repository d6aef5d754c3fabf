package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/newsroom"
)

// layFolders makes a desk's file for a folder that has a part, old.toml, and one for an empty folder, new.toml.
// The manual's own test backs a newsroom up and restores it. These have no node, and take the side roads.
func layFolders(t *testing.T, old newsroom.Folder) (desk net.Listener) {
	t.Chdir(t.TempDir())
	desk = must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { desk.Close() })
	must.Get(intake.NewKey("service.key"))(t)
	file := func(folder newsroom.Folder) []byte {
		return fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q\ndocuments = %q", desk.Addr(), folder)
	}
	must.Succeed(t, errors.Join(
		os.WriteFile("intake.toml", []byte("identity = 'i'\nnetwork = 'n'\nlisten = 'localhost:1'\nkey = 'service.key'\ndir = 'spool'"), 0o600),
		os.WriteFile("old.toml", file(old), 0o600), os.WriteFile("new.toml", file("new"), 0o600),
		os.Mkdir("spool", 0o700), os.WriteFile("spool/archive-is-marked", nil, 0o600),
		old.Put(t.Context(), "mark", 0, []byte{1}), old.Put(t.Context(), "minutes", 7, []byte{2}),
	))
	return desk
}

// backUp makes a backup of the old folder. What stands in for `wick cluster backup` then runs a script.
func backUp(t *testing.T, spool, script string) error {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(dir+"/wick", fmt.Appendf(nil, "#!/bin/sh\nprintf %s >$4\n%s", spool, script), 0o700))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	return backupCmd{configArg{"old.toml"}, "backup"}.Run(t.Context())
}

func TestMovingAndRestoringAFolder(t *testing.T) {
	ctx := t.Context()
	desk := layFolders(t, "old")
	must.Succeed(t, backUp(t, "spool", ""))
	const user = 4242
	asRoot := os.Chown("spool", user, user) == nil
	checkFile := func(file string) error {
		_, err := must.Get(loadConfig(file))(t).checkArchive(ctx)
		return err
	}
	check := func() error { return checkFile("new.toml") }

	move := moveCmd{"old.toml", "new.toml"}
	if err := move.Run(ctx); err == nil || !errors.Is(check(), newsroom.ErrOtherArchive) {
		t.Errorf("a move was finished while the desk ran: %v", err)
	}
	if err := (backupCmd{configArg{"new.toml"}, "second"}).Run(ctx); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("backing up the wrong folder: %v", err)
	}
	desk.Close()
	if (moveCmd{"old.toml", "old.toml"}).Run(ctx) == nil || checkFile("old.toml") != nil {
		t.Error("a folder was moved to itself, and is now to be emptied")
	}
	must.Succeed(t, move.Run(ctx))
	must.Succeed(t, check())
	if checkFile("old.toml") == nil {
		t.Error("a desk that still has the old file could add to the folder that is to be emptied")
	}
	if err := (backupCmd{configArg{"new.toml"}, "spool"}).Run(ctx); err == nil || !strings.Contains(err.Error(), "not a backup") {
		t.Errorf("backing up into a folder of other files: %v", err)
	}

	must.Succeed(t, os.RemoveAll("new"))
	must.Succeed(t, restoreCmd{configArg{"new.toml"}, "backup", true}.Run(ctx))
	must.Succeed(t, check())
	if part := must.Get(os.Stat("new/mi/minutes/7"))(t); asRoot && part.Sys().(*syscall.Stat_t).Uid != user {
		t.Error("the desk's user cannot read what root has restored")
	}
}

func TestABackupThatLacksPartsReplacesNoWholeOne(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, "first", ""))
	if backUp(t, "second", "rm -r old") == nil {
		t.Error("the archive went missing, and the backup succeeded")
	}
	if got := string(must.Get(os.ReadFile("backup/spool.backup"))(t)); got != "first" {
		t.Errorf("the backup has the %s spool", got)
	}
}

func TestABackupNamesADamagedPartAndTakesItOnceItIsMended(t *testing.T) {
	layFolders(t, "old")
	const path = "old/mi/minutes/7"
	sound := must.Get(os.ReadFile(path))(t)
	must.Succeed(t, os.WriteFile(path, append([]byte{sound[0] ^ 1}, sound[1:]...), 0o600))
	if err := backUp(t, "spool", ""); err == nil || !strings.Contains(err.Error(), "minutes/7") || !exists("backup/spool.backup") {
		t.Errorf("it should save the rest, and name the part: %v", err)
	}
	must.Succeed(t, os.WriteFile(path, sound, 0o600))
	must.Succeed(t, backUp(t, "spool", ""))
	if got := must.Get(newsroom.Folder("backup/archive").Get(t.Context(), "minutes", 7))(t); got[0] != 2 {
		t.Errorf("the backup has %v", got)
	}
}

// A backup could not reach it.
func TestAFurtherCellMayHaveNoFolder(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.WriteFile("intake.toml", append(must.Get(os.ReadFile("intake.toml"))(t), "\ncell = 1"...), 0o600))
	if _, err := loadConfig("old.toml"); err == nil || !strings.Contains(err.Error(), "use a [bucket]") {
		t.Errorf("its file gives %v", err)
	}
}
