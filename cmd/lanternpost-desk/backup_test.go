package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// The manual's own test backs a newsroom up and restores it. These have no node, and take the side roads.
// They share what one newsroom has left: its key, and backups of its spool before it kept anything, then, and once it had deleted all.
var left struct {
	sync.Once
	key, empty, full, emptied []byte
	network                   []byte       // of which no authority runs any more
	archive                   fstest.MapFS // has a document, a segment of a conversation that is packed, and a bundle
}

func runNewsroom(t *testing.T) {
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	cfg := service.Configs[0]
	folder := t.TempDir()
	room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: newsroom.Folder(folder), FoldAfter: time.Millisecond}))(t)
	defer room.Close()
	go room.Watch(ctx)
	var packed atomic.Bool // a plain watch sees only the heads that have keys
	go room.Node().Watch(ctx, "head", func(r intake.Record) { packed.Store(r.Value == nil) })
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer admin.Close()
	backUp := func() []byte {
		var backup bytes.Buffer
		must.Succeed(t, admin.Backup(ctx, &backup))
		return backup.Bytes()
	}
	left.key = must.Get(os.ReadFile(cfg.Key))(t)
	left.network = must.Get(os.ReadFile(cfg.Network))(t)
	left.empty = backUp()

	source := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source()}))(t)
	defer source.Close()
	must.Get(source.Upload(ctx, "", "minutes", strings.NewReader("secret")))(t)
	must.Succeed(t, source.End(ctx))
	bundle := must.Get(json.Marshal(map[string]any{"Key": must.Get(room.Archive().Keep(ctx, []byte("lines")))(t)}))(t)
	must.Succeed(t, room.Node().Swap(ctx, intake.Entry{Key: "audit-bundle/1", Value: bundle}))
	testnet.Eventually(t, "it is folded and packed", func() bool {
		paths, _ := filepath.Glob(folder + "/??/*/[0-9]*")
		return len(paths) == 3 && packed.Load()
	})
	left.full = backUp()
	left.archive = fstest.MapFS{}
	for _, path := range must.Get(fs.Glob(os.DirFS(folder), "??/*/*"))(t) {
		left.archive[path] = &fstest.MapFile{Data: must.Get(os.ReadFile(filepath.Join(folder, path)))(t)}
	}

	id := must.Get(room.Find(ctx, lanternpost.Secret{}.ID()))(t)
	must.Succeed(t, errors.Join(room.DeleteDocument(ctx, id, 0), room.Delete(ctx, id)))
	must.Succeed(t, room.Node().Swap(ctx, intake.Entry{Key: "audit-bundle/1", Version: must.Get(room.Node().Get(ctx, "audit-bundle/1"))(t).Version}))
	left.emptied = backUp()
}

// layFolders makes a desk's file for a folder that has a part, old.toml, and one for an empty folder, new.toml.
func layFolders(t *testing.T, old newsroom.Folder) (desk net.Listener) {
	left.Do(func() { runNewsroom(t) })
	t.Chdir(t.TempDir())
	desk = must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { desk.Close() })
	must.Succeed(t, os.WriteFile("service.key", left.key, 0o600))
	file := func(folder newsroom.Folder) []byte {
		return fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q\none_archive = true\ndocuments = %q", desk.Addr(), folder)
	}
	must.Succeed(t, errors.Join(
		os.WriteFile("intake.toml", []byte("identity = 'i'\nnetwork = 'n'\nlisten = 'localhost:1'\nkey = 'service.key'\ndir = 'spool'"), 0o600),
		os.WriteFile("n", left.network, 0o600),
		os.WriteFile("old.toml", file(old), 0o600), os.WriteFile("new.toml", file("new"), 0o600),
		os.Mkdir("spool", 0o700), os.WriteFile("spool/archive-is-marked", nil, 0o600),
		old.Put(t.Context(), "mark", 0, []byte{1}), old.Put(t.Context(), "minutes", 7, []byte{2}),
	))
	return desk
}

// standIn has `wick cluster backup` give a spool, and then run a script.
func standIn(t *testing.T, spool []byte, script string) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(dir+"/spool", spool, 0o600))
	must.Succeed(t, os.WriteFile(dir+"/wick", fmt.Appendf(nil, "#!/bin/sh\ncp %s/spool $4\n%s", dir, script), 0o700))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

// backUp makes a backup of the old folder.
func backUp(t *testing.T, spool []byte, script string) error {
	standIn(t, spool, script)
	return backupCmd{configArg{"old.toml"}, "backup"}.Run(t.Context())
}

func TestRestoringToAnotherFolder(t *testing.T) {
	virtual.Test(t, testRestoringToAnotherFolder)
}

func testRestoringToAnotherFolder(t *testing.T) {
	ctx := t.Context()
	desk := layFolders(t, "old")
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
	const user = 4242
	asRoot := os.Chown("spool", user, user) == nil
	check := func() error {
		_, err := must.Get(loadConfig("new.toml"))(t).checkArchive(ctx)
		return err
	}

	if err := check(); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("checking the wrong folder: %v", err)
	}
	if err := (backupCmd{configArg{"new.toml"}, "second"}).Run(ctx); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("backing up the wrong folder: %v", err)
	}
	desk.Close()
	if err := (backupCmd{configArg{"old.toml"}, "spool"}).Run(ctx); err == nil || !strings.Contains(err.Error(), "not a backup") {
		t.Errorf("backing up into a folder of other files: %v", err)
	}

	must.Succeed(t, os.RemoveAll("new"))
	must.Succeed(t, restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", ArchiveOnly: true}.Run(ctx))
	must.Succeed(t, check())
	if part := must.Get(os.Stat("new/ma/mark/0"))(t); asRoot && part.Sys().(*syscall.Stat_t).Uid != user {
		t.Error("the desk's user cannot read what root has restored")
	}
}

func TestABackupThatLacksPartsReplacesNoWholeOne(t *testing.T) {
	virtual.Test(t, testABackupThatLacksPartsReplacesNoWholeOne)
}

func testABackupThatLacksPartsReplacesNoWholeOne(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, left.empty, ""))
	if backUp(t, left.full, "rm -r old") == nil {
		t.Error("the archive went missing, and the backup succeeded")
	}
	if !bytes.Equal(must.Get(os.ReadFile("backup/spool.backup"))(t), left.empty) {
		t.Error("the backup has the second spool")
	}
}

func TestABackupNamesADamagedPartAndTakesItOnceItIsMended(t *testing.T) {
	virtual.Test(t, testABackupNamesADamagedPartAndTakesItOnceItIsMended)
}

func testABackupNamesADamagedPartAndTakesItOnceItIsMended(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	path := slices.Min(slices.Collect(maps.Keys(left.archive)))
	sound := left.archive[path].Data
	must.Succeed(t, os.WriteFile("old/"+path, append([]byte{sound[0] ^ 1}, sound[1:]...), 0o600))
	if err := backUp(t, left.full, ""); err == nil || !strings.Contains(err.Error(), path[len("xx/"):]) || !exists("backup/spool.backup") {
		t.Errorf("it should save the rest, and name the part: %v", err)
	}
	must.Succeed(t, os.WriteFile("old/"+path, sound, 0o600))
	must.Succeed(t, backUp(t, left.full, ""))
	if !bytes.Equal(must.Get(os.ReadFile("backup/archive/"+path))(t), sound) {
		t.Error("the backup has other bytes")
	}
}

// A part that another cell has put in a bucket of its own is missing in just the same way.
func TestSuccessMeansThatEveryPartHasBeenRead(t *testing.T) {
	virtual.Test(t, testSuccessMeansThatEveryPartHasBeenRead)
}

func testSuccessMeansThatEveryPartHasBeenRead(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	restore := restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", ArchiveOnly: true}
	for path, file := range left.archive {
		lacks := func(err error) bool { return err != nil && strings.Contains(err.Error(), path[len("xx/"):]) }
		must.Succeed(t, errors.Join(os.Remove("old/"+path), os.RemoveAll("backup"), os.RemoveAll("new")))
		if err := backUp(t, left.full, ""); !lacks(err) {
			t.Errorf("without %s, a backup gives %v", path, err)
		}
		if err := restore.Run(t.Context()); !lacks(err) {
			t.Errorf("without %s, a restore gives %v", path, err)
		}
		must.Succeed(t, errors.Join(os.WriteFile("old/"+path, file.Data, 0o600), backUp(t, left.full, "")))
		must.Succeed(t, errors.Join(os.WriteFile("backup/archive/"+path, file.Data[1:], 0o600), backUp(t, left.full, "")))
		if err := restore.Run(t.Context()); err != nil {
			t.Errorf("after %s had rotted in the backup: %v", path, err)
		}
	}
}

// A backup could not reach it.
func TestAFurtherCellMayHaveNoFolder(t *testing.T) {
	virtual.Test(t, testAFurtherCellMayHaveNoFolder)
}

func testAFurtherCellMayHaveNoFolder(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.WriteFile("intake.toml", append(must.Get(os.ReadFile("intake.toml"))(t), "\ncell = 1"...), 0o600))
	if _, err := loadConfig("old.toml"); err == nil || !strings.Contains(err.Error(), "use a [bucket]") {
		t.Errorf("its file gives %v", err)
	}
}

// What was folded into the lost part may be in the earlier spool alone.
func TestTheLastBackupBeforeALossIsKeptUntilOneIsWholeAgain(t *testing.T) {
	virtual.Test(t, testTheLastBackupBeforeALossIsKeptUntilOneIsWholeAgain)
}

func testTheLastBackupBeforeALossIsKeptUntilOneIsWholeAgain(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, left.empty, ""))
	for range 2 {
		err := backUp(t, left.full, "")
		if kept, _ := os.ReadFile("backup/" + beforeLoss); err == nil || !bytes.Equal(kept, left.empty) {
			t.Fatalf("the whole backup is gone, for one that gives %v", err)
		}
	}
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
	if exists("backup/" + beforeLoss) {
		t.Error("it is kept for ever, with all that has been deleted since")
	}
}

func TestARestoreBringsBackNothingThatWasDeleted(t *testing.T) {
	virtual.Test(t, testARestoreBringsBackNothingThatWasDeleted)
}

func testARestoreBringsBackNothingThatWasDeleted(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
	must.Succeed(t, errors.Join(os.RemoveAll("old/mi"), backUp(t, left.full, "")))
	must.Succeed(t, restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", DesksAreOff: true}.Run(t.Context()))
	if exists("new/mi") {
		t.Error("what was deleted before the backup is in the archive again")
	}

	must.Succeed(t, os.RemoveAll("new"))
	standIn(t, left.empty, "") // the desks have deleted all the rest since
	must.Succeed(t, restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", ArchiveOnly: true}.Run(t.Context()))
	for path := range left.archive {
		if exists("new/" + path) {
			t.Errorf("%s was deleted after the backup, and is in the archive again", path)
		}
	}
}

// The manual copies each night's folder over the last, so the copy keeps what the folder has given up.
func TestARestoreFromACopyOfTheFolderBringsBackNothingThatWasDeleted(t *testing.T) {
	virtual.Test(t, testARestoreFromACopyOfTheFolderBringsBackNothingThatWasDeleted)
}

func testARestoreFromACopyOfTheFolderBringsBackNothingThatWasDeleted(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
	for path := range left.archive {
		must.Succeed(t, os.Remove("old/"+path))
	}
	for range 2 {
		must.Succeed(t, backUp(t, left.emptied, ""))
	}
	must.Succeed(t, os.CopyFS("backup/archive", left.archive))
	must.Succeed(t, restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", DesksAreOff: true}.Run(t.Context()))
	for path := range left.archive {
		if exists("new/" + path) {
			t.Errorf("%s was deleted before the backup, and is in the archive again", path)
		}
	}
}

func TestMendingAnArchiveNamesWhatTheDesksNeedAndTheBackupLacks(t *testing.T) {
	virtual.Test(t, testMendingAnArchiveNamesWhatTheDesksNeedAndTheBackupLacks)
}

func testMendingAnArchiveNamesWhatTheDesksNeedAndTheBackupLacks(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, left.empty, ""))
	standIn(t, left.full, "")
	if err := (restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", ArchiveOnly: true}).Run(t.Context()); !errors.Is(err, newsroom.ErrLost) {
		t.Errorf("it gives %v", err)
	}
}

func TestARestoreOntoASpoolWithDataBringsBackNothing(t *testing.T) {
	virtual.Test(t, testARestoreOntoASpoolWithDataBringsBackNothing)
}

func testARestoreOntoASpoolWithDataBringsBackNothing(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, errors.Join(backUp(t, left.empty, ""), os.RemoveAll("old/mi"), os.MkdirAll("spool/member/snap", 0o700)))
	standIn(t, nil, "exit 1")
	if (restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup"}).Run(t.Context()) == nil || exists("old/mi") {
		t.Error("what was deleted after the backup is in the archive again, for good")
	}
}

func bundle(cell, number int) newsroom.Key { return newsroom.Key{1, byte(cell), byte(number)} }

// backUpTwoCells has each keep two bundles at the backup, and then delete the first.
func backUpTwoCells(t *testing.T) *testservice.Service {
	ctx := testservice.Context(t)
	layFolders(t, "old")
	service := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	must.Succeed(t, os.WriteFile("service.key", must.Get(os.ReadFile(service.Configs[0].Key))(t), 0o600))
	var spool bytes.Buffer
	var list cells.List
	several := zip.NewWriter(&spool)
	for cell, node := range service.Nodes {
		for number := range 2 {
			entry := intake.Entry{Key: fmt.Sprint("audit-bundle/", number), Value: must.Get(json.Marshal(map[string]any{"Key": bundle(cell, number)}))(t)}
			must.Succeed(t, errors.Join(node.Swap(ctx, entry), newsroom.Folder("old").Put(ctx, bundle(cell, number).Name(), 0, nil)))
		}
		admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(service.Configs[cell]))(t)))(t)
		defer admin.Close()
		must.Succeed(t, admin.Backup(ctx, must.Get(several.Create(fmt.Sprintf(cells.BackupName, cell)))(t)))
		list = append(list, cells.Cell{Number: uint8(cell), Nodes: []cells.Node{{Address: service.Configs[cell].Cluster}}})
		deleted := must.Get(node.Get(ctx, "audit-bundle/0"))(t)
		must.Succeed(t, node.Swap(ctx, intake.Entry{Key: "audit-bundle/0", Version: deleted.Version}))
	}
	must.Succeed(t, errors.Join(json.NewEncoder(must.Get(several.Create(cells.ListName))(t)).Encode(list), several.Close()))
	must.Succeed(t, backUp(t, spool.Bytes(), ""))
	return service
}

// Cell 0 is lost, and so is the bucket.
func TestARestoreBringsBackNothingForACellThatItLeavesAlone(t *testing.T) {
	virtual.Test(t, testARestoreBringsBackNothingForACellThatItLeavesAlone)
}

func testARestoreBringsBackNothingForACellThatItLeavesAlone(t *testing.T) {
	backUpTwoCells(t).Stop(0)
	ctx := testservice.Context(t)
	must.Succeed(t, restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", DesksAreOff: true}.Run(ctx))
	names := must.Get(archive.ListNames(ctx, newsroom.Folder("new")))(t)
	for key, want := range map[newsroom.Key]bool{bundle(0, 0): true, bundle(0, 1): true, bundle(1, 0): false} {
		if names[key.Name()] != want {
			t.Errorf("bundle %d of cell %d is in the archive: %t", key[2], key[1], !want)
		}
	}
}

func TestABackupKeepsTheDocumentsOfACellThatIsLostForGood(t *testing.T) {
	virtual.Test(t, testABackupKeepsTheDocumentsOfACellThatIsLostForGood)
}

func testABackupKeepsTheDocumentsOfACellThatIsLostForGood(t *testing.T) {
	service := backUpTwoCells(t)
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(service.Configs[0]))(t)))(t)
	defer admin.Close()
	var survivor bytes.Buffer
	lost := bundle(1, 1).Name()
	must.Succeed(t, errors.Join(admin.Backup(t.Context(), &survivor), newsroom.Folder("old").Delete(t.Context(), lost)))
	if backUp(t, survivor.Bytes(), "") == nil {
		t.Fatal("the lost cell's only copy is replaced")
	}
	must.Succeed(t, errors.Join(os.Rename("backup/spool.backup", "cell1.backup"), backUp(t, survivor.Bytes(), "")))
	must.Get(newsroom.Folder("backup/archive").Get(t.Context(), lost, 0))(t)
}

func TestABackupGivesUpOnlyWhatNoSpoolOfItsFolderNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		gone, needed, otherSpool, kept bool
	}{
		"deleted":               {gone: true},
		"lost":                  {gone: true, needed: true, kept: true},
		"still in the archive":  {kept: true},
		"beside an older spool": {gone: true, otherSpool: true, kept: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			layFolders(t, "old")
			must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
			must.Succeed(t, os.Rename("old/mi", "backup/archive/mi")) // no spool is known to have needed it, so it may be a loss
			next := left.emptied
			if c.needed {
				next = left.full
			}
			if c.otherSpool {
				must.Succeed(t, os.WriteFile("backup/monday", left.full, 0o600))
			}
			for path := range left.archive {
				if c.gone {
					must.Succeed(t, os.Remove("old/"+path))
				}
			}
			must.Succeed(t, backUp(t, next, ""))
			for path := range left.archive {
				if exists("backup/archive/"+path) != c.kept || !exists("backup/archive/mi/minutes/7") {
					t.Errorf("the folder has %s: %t", path, exists("backup/archive/"+path))
				}
			}
		})
	}
}

func TestACheckByRootLeavesNothingThatTheDeskCannotUse(t *testing.T) {
	virtual.Test(t, testACheckByRootLeavesNothingThatTheDeskCannotUse)
}

func testACheckByRootLeavesNothingThatTheDeskCannotUse(t *testing.T) {
	layFolders(t, "old")
	const user = 4242
	if os.Chown("spool", user, user) != nil {
		t.Skip("it needs root")
	}
	must.Get(must.Get(loadConfig("old.toml"))(t).checkArchive(t.Context()))(t)
	if probes := must.Get(os.Stat("old/pr"))(t); probes.Sys().(*syscall.Stat_t).Uid != user {
		t.Error("the desk's user cannot probe its folder")
	}
}

// install.sh checks with a key that is still root's.
func TestACheckByRootTakesNothingFromADeskWhoseSpoolIsAway(t *testing.T) {
	virtual.Test(t, testACheckByRootTakesNothingFromADeskWhoseSpoolIsAway)
}

func testACheckByRootTakesNothingFromADeskWhoseSpoolIsAway(t *testing.T) {
	layFolders(t, "old")
	const user = 4242
	if os.Chown("old", user, user) != nil {
		t.Skip("it needs root")
	}
	must.Succeed(t, os.Rename("spool", "away"))
	must.Get(must.Get(loadConfig("old.toml"))(t).checkArchive(t.Context()))(t)
	if probes := must.Get(os.Stat("old/pr"))(t); probes.Sys().(*syscall.Stat_t).Uid != user {
		t.Error("the desk's user cannot probe its folder")
	}
}

func TestABackupMayHaveADiskOfItsOwn(t *testing.T) {
	virtual.Test(t, testABackupMayHaveADiskOfItsOwn)
}

func testABackupMayHaveADiskOfItsOwn(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.MkdirAll("backup/lost+found", 0o700))
	must.Succeed(t, backUp(t, left.empty, ""))
}

func TestAWholeBackupClearsAwayWhatAKilledOneLeft(t *testing.T) {
	virtual.Test(t, testAWholeBackupClearsAwayWhatAKilledOneLeft)
}

func testAWholeBackupClearsAwayWhatAKilledOneLeft(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, backUp(t, left.empty, ""))
	if backUp(t, left.full, "mv $4 backup/.partial-1; kill -9 $$") == nil {
		t.Fatal("a backup that was killed has succeeded")
	}
	must.Succeed(t, backUp(t, left.emptied, ""))
	if exists("backup/.partial-1") {
		t.Error("it is kept for ever, with all that has been deleted since")
	}
}

func TestARestoreBesideAPeerWithDataIsRefusedAtOnce(t *testing.T) {
	virtual.Test(t, testARestoreBesideAPeerWithDataIsRefusedAtOnce)
}

func testARestoreBesideAPeerWithDataIsRefusedAtOnce(t *testing.T) {
	layFolders(t, "old")
	peer := testservice.Start(t, testnet.Options{}, intake.Config{}).Configs[0]
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(peer))(t)))(t)
	defer admin.Close()
	var spool bytes.Buffer
	must.Succeed(t, admin.Backup(t.Context(), &spool))
	must.Succeed(t, os.WriteFile(spoolBackup, spool.Bytes(), 0o600))
	store := newsroom.Folder("new")
	cfg := config{node: intake.Config{Key: peer.Key, Dir: "spool", Cluster: "127.0.0.1:1", Peers: []string{peer.Cluster}, Archives: store.Logs()}}
	if err := (restoreCmd{Folder: "."}).restore(t.Context(), cfg, store, intake.Recovery{}); !errors.Is(err, replica.ErrHasData) {
		t.Errorf("it gives %v", err)
	}
}

// Cell 0 is lost, and so is the bucket.
func TestDamageToAServingCellsBackupKeepsNoOtherFromBeingRestored(t *testing.T) {
	virtual.Test(t, testDamageToAServingCellsBackupKeepsNoOtherFromBeingRestored)
}

func testDamageToAServingCellsBackupKeepsNoOtherFromBeingRestored(t *testing.T) {
	service := backUpTwoCells(t)
	service.Stop(0)
	spool := must.Get(os.ReadFile("backup/" + spoolBackup))(t)
	spool[bytes.LastIndex(spool, []byte("wick spool backup"))+100] ^= 1
	must.Succeed(t, os.WriteFile("backup/"+spoolBackup, spool, 0o600))
	standIn(t, spool, "")
	restore := restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", DesksAreOff: true}
	must.Succeed(t, restore.Run(t.Context()))
	must.Get(newsroom.Folder("new").Get(t.Context(), bundle(0, 0).Name(), 0))(t)
}

func TestASurveyGivesUpOnAFrozenDesk(t *testing.T) {
	virtual.Test(t, testASurveyGivesUpOnAFrozenDesk)
}

func testASurveyGivesUpOnAFrozenDesk(t *testing.T) {
	layFolders(t, "old") // whose listener accepts nothing
	must.Succeed(t, os.WriteFile("old.toml", append(must.Get(os.ReadFile("old.toml"))(t), "\ncertificate = 'crt'\ncertificate_key = 'key'"...), 0o600))
	must.Succeed(t, certificateCmd{configArg: configArg{"old.toml"}}.Run())
	if err := (surveyCmd{configArg: configArg{"old.toml"}}).Run(testservice.Context(t)); err == nil || !strings.Contains(err.Error(), "handshake timeout") {
		t.Errorf("it gives %v", err)
	}
}

// The second would write its spool under the name that the first is about to put in place, without the parts that it needs.
func TestAFolderTakesOneBackupAtATime(t *testing.T) {
	layFolders(t, "old")
	// The first run's `wick` leaves a child, as if that had outlived a backup that was killed.
	const hold = "if mkdir held; then while [ -e held ]; do sleep 0.1; done; (while [ -e orphan ]; do sleep 0.1; done) >/dev/null 2>&1 & fi"
	must.Succeed(t, os.WriteFile("orphan", nil, 0o600))
	standIn(t, left.empty, hold)
	backup := backupCmd{configArg{"old.toml"}, "backup"}
	refused := func() bool {
		err := backup.Run(t.Context())
		return err != nil && strings.Contains(err.Error(), "another backup")
	}
	first := make(chan error, 1)
	go func() { first <- backup.Run(t.Context()) }()
	testnet.Eventually(t, "the first to have taken its spool", func() bool { return exists("held") })
	if !refused() {
		t.Error("a second backup has run beside the first")
	}
	must.Succeed(t, os.Remove("held"))
	must.Succeed(t, <-first)
	standIn(t, left.empty, "")
	if !refused() {
		t.Error("a second backup has run beside what the first had started")
	}
	must.Succeed(t, os.Remove("orphan"))
	testnet.Eventually(t, "the folder to be free", func() bool { return backup.Run(t.Context()) == nil })
}

// A link to itself cannot be read, even by root.
func TestWhatCannotBeReadIsNotTakenForNothing(t *testing.T) {
	for _, path := range []string{"backup/" + archiveBackup, "spool/member"} {
		virtual.Run(t, path, func(t *testing.T) {
			layFolders(t, "old")
			must.Succeed(t, errors.Join(backUp(t, left.empty, ""), os.RemoveAll(path), os.Symlink(filepath.Base(path), path)))
			standIn(t, left.empty, "touch restored")
			err := restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", DesksAreOff: true}.Run(t.Context())
			if !errors.Is(err, syscall.ELOOP) || exists("restored") || exists("new/mi") {
				t.Errorf("a restore goes on, and gives %v", err)
			}
			if strings.HasPrefix(path, "backup/") && backUp(t, left.empty, "") == nil {
				t.Error("a backup succeeds")
			}
		})
	}
}

func TestMendingAnArchiveIsNotConfirmedWhileTheDesksAreSilent(t *testing.T) {
	virtual.Test(t, testMendingAnArchiveIsNotConfirmedWhileTheDesksAreSilent)
}

func testMendingAnArchiveIsNotConfirmedWhileTheDesksAreSilent(t *testing.T) {
	defer func(was time.Duration) { askPatience = was }(askPatience)
	askPatience = time.Millisecond
	layFolders(t, "old")
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), backUp(t, left.full, "")))
	standIn(t, nil, "exit 1")
	err := restoreCmd{configArg: configArg{"new.toml"}, Folder: "backup", ArchiveOnly: true}.Run(t.Context())
	if err == nil || held("new") != len(left.archive) {
		t.Errorf("it gives %v, and copies %d parts", err, held("new"))
	}
}

func TestABackupDoesNotTakeTheLiveFolderForItsOwn(t *testing.T) {
	virtual.Test(t, testABackupDoesNotTakeTheLiveFolderForItsOwn)
}

func testABackupDoesNotTakeTheLiveFolderForItsOwn(t *testing.T) {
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
