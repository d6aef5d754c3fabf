package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

// The invariant: the log is never taken over a copy that may be later, nor a copy over a later log, and the choice is always explained.
func TestARestoreNeverPassesOverWhatMayBeLater(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 85))
	head := time.Unix(1_800_000_000, 0)
	for range 200 {
		k := comparison{head: head, salvaged: random.IntN(2) == 0, stale: random.IntN(2) == 0}
		if random.IntN(4) > 0 {
			k.made = head.Add(time.Duration(random.IntN(20)-10) * time.Second)
			k.hasHead = k.salvaged && !k.made.Before(head) && random.IntN(2) == 0
		}
		takesCopy, why, err := k.choose()
		mayBeLater := k.hasHead || k.made.Sub(head) > mostLag || k.made.IsZero() && k.stale
		if err != nil && !mayBeLater || err == nil && (takesCopy != mayBeLater || strings.HasPrefix(why, "Taking the log") == takesCopy) {
			t.Fatalf("%+v gives %t, %q, %v", k, takesCopy, why, err)
		}
	}
}

func TestABackupThatCannotBeReadIsNotPassedOver(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		layLog(t)
		must.Succeed(t, os.Truncate("backup/"+spoolBackup, 100))
		err := restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup", Stale: true}.Run(t.Context())
		if err == nil || !strings.Contains(err.Error(), "name no folder") || exists("spool/member") {
			t.Errorf("it gives %v", err)
		}
	})
}

func TestABackupOutlastsADeletion(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		layFolders(t, "old")
		must.Succeed(t, os.WriteFile("emptied", left.emptied, 0o600))
		must.Succeed(t, backUp(t, left.full, `cp emptied "$(dirname "$0")/spool"`))
	})
}

func TestWhatAKilledCommandLeftIsClearedAway(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	others := []string{"lanternpost-20270110", "lanternpost-demo-123", scratchPrefix + "1", scratchPrefix + "copied"}
	for _, name := range others {
		must.Succeed(t, os.MkdirAll(filepath.Join(temp, name, "spool"), 0o700))
	}
	must.Succeed(t, inScratch(config{}, func(inUse string) error {
		return errors.Join(os.Mkdir(inUse+"/spool", 0o700), clearScratch(), os.Remove(inUse+"/spool"))
	}))
	var killed string
	must.Succeed(t, inScratch(config{}, func(inUse string) error {
		killed = filepath.Dir(inUse)
		return errors.Join(os.CopyFS(temp+"/left", os.DirFS(killed)), os.CopyFS(filepath.Join(temp, others[3]), os.DirFS(killed)))
	}))
	must.Succeed(t, errors.Join(os.Rename(temp+"/left", killed), clearScratch()))
	var names []string
	for _, file := range must.Get(os.ReadDir(temp))(t) {
		names = append(names, file.Name())
	}
	if !slices.Equal(names, others) {
		t.Errorf("the temporary folder has %v", names)
	}
}

func TestACheckFailsOnAFolderThatIsNotForTheDesksUser(t *testing.T) {
	folder := t.TempDir()
	must.Succeed(t, os.Chmod(folder, 0o755))
	owner := uint32(os.Geteuid())
	for _, path := range []string{folder, folder + "/yet/unmade"} {
		must.Succeed(t, checkWritableBy(&syscall.Stat_t{Uid: owner}, path))
		if checkWritableBy(&syscall.Stat_t{Uid: owner + 1}, path) == nil {
			t.Errorf("%s passes", path)
		}
	}
}

func TestADamagedMarkPassesOnlyWithOtherEvidence(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		layLog(t)
		cfg := must.Get(loadConfig("old.toml"))(t)
		put := func(f newsroom.Folder) error { return cfg.guard(f).Put(ctx, "probe", 0, nil) }
		for _, folder := range []string{"old", "unused"} {
			must.Succeed(t, errors.Join(os.MkdirAll(folder+"/ma/mark", 0o700), os.WriteFile(folder+"/ma/mark/0", []byte("rotten"), 0o600)))
			must.Succeed(t, put(newsroom.Folder(folder)))
		}
		neighbour := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
		cfg.node.Key = neighbour.Key
		if err := put("old"); !errors.Is(err, newsroom.ErrOtherArchive) {
			t.Errorf("a neighbour's desk gets %v", err)
		}
	})
}

func TestASalvagedDiskDoesNotGiveWayToAnotherClustersLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := testservice.Context(t)
		cfg, head := layLogOfNode(t, func() {})
		must.Succeed(t, os.RemoveAll(cfg.Dir))
		must.Get(intake.Recover(ctx, cfg, intake.Recovery{Died: head, Stopped: true}))(t)
		room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: newsroom.Folder("old")}))(t)
		must.Succeed(t, errors.Join(room.Archived(ctx), room.Close(), os.RemoveAll("backup/"+archiveBackup)))
		err := restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup", Stale: true}.Run(ctx)
		if err == nil || !strings.Contains(err.Error(), "--go-back") || exists("spool/member") {
			t.Errorf("it gives %v", err)
		}
	})
}

func TestLoadingTheArchivesMakesNoFolder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		layFolders(t, "old")
		must.Succeed(t, os.RemoveAll("old"))
		if _, _, err := loadArchive("old.toml"); err != nil || exists("old") {
			t.Errorf("it gives %v, and the folder is there: %t", err, exists("old"))
		}
	})
}
