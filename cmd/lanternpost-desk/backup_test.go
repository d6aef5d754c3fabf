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
	"example.org/wick/internal/must"
	"example.org/wick/lanternpost/newsroom"
)

// The manual's own test backs a newsroom up and restores it. This one has no node, and takes the side roads.
func TestMovingAndRestoringAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx := t.Context()
	desk := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	must.Get(intake.NewKey("service.key"))(t)
	file := func(folder string) []byte {
		return fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q\ndocuments = %q", desk.Addr(), folder)
	}
	must.Succeed(t, errors.Join(
		os.WriteFile("intake.toml", []byte("identity = 'i'\nnetwork = 'n'\nlisten = 'localhost:1'\nkey = 'service.key'\ndir = 'spool'"), 0o600),
		os.WriteFile("old.toml", file("backup/archive"), 0o600), os.WriteFile("new.toml", file("new"), 0o600),
		os.Mkdir("spool", 0o700), os.WriteFile("spool/archive-is-marked", nil, 0o600),
		newsroom.Folder("backup/archive").Put(ctx, "mark", 0, []byte{1}), newsroom.Folder("backup/archive").Put(ctx, "minutes", 7, []byte{2}),
	))
	const user = 4242
	asRoot := os.Chown("spool", user, user) == nil
	check := func() error {
		_, err := must.Get(loadConfig("new.toml"))(t).checkArchive(ctx)
		return err
	}

	move := moveCmd{"old.toml", "new.toml"}
	if err := move.Run(ctx); err == nil || !errors.Is(check(), newsroom.ErrOtherArchive) {
		t.Errorf("a move was finished while the desk ran: %v", err)
	}
	if err := (backupCmd{configArg{"new.toml"}, "second"}).Run(ctx); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("backing up the wrong folder: %v", err)
	}
	desk.Close()
	must.Succeed(t, move.Run(ctx))
	must.Succeed(t, check())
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
