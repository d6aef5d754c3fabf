package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// layLog leaves a backup of an empty newsroom, and a folder with the log of one that has a bundle. It returns when that ends.
func layLog(t *testing.T) (head time.Time) { return layLogAfter(t, func() {}) }

// layLogAfter calls first once the log has begun, and before the backup.
func layLogAfter(t *testing.T, first func()) (head time.Time) {
	_, head = layLogOfNode(t, first)
	return head
}

func layLogOfNode(t *testing.T, first func()) (cfg intake.Config, head time.Time) {
	ctx := testservice.Context(t)
	layFolders(t, "old").Close()
	cfg = testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	must.Succeed(t, os.WriteFile("service.key", must.Get(os.ReadFile(cfg.Key))(t), 0o600))
	room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: newsroom.Folder("old")}))(t)
	defer room.Close()
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer admin.Close()
	var spool bytes.Buffer
	must.Succeed(t, errors.Join(room.Archive().Claim(ctx), room.Archived(ctx)))
	first()
	must.Succeed(t, errors.Join(admin.Backup(ctx, &spool), backUp(t, spool.Bytes(), "")))
	bundle := must.Get(json.Marshal(map[string]any{"Key": must.Get(room.Archive().Keep(ctx, []byte("lines")))(t)}))(t)
	must.Succeed(t, errors.Join(room.Node().Swap(ctx, intake.Entry{Key: archive.KeptPrefix + "1", Value: bundle}), room.Archived(ctx), room.Close()))
	cfg.Archives = newsroom.Folder("old").Logs()
	return cfg, must.Get(intake.LogHead(ctx, cfg))(t)
}

func TestARestoreTakesTheLogAndNeverGoesStaleUnasked(t *testing.T) {
	virtual.Test(t, testARestoreTakesTheLogAndNeverGoesStaleUnasked)
}

func testARestoreTakesTheLogAndNeverGoesStaleUnasked(t *testing.T) {
	head := layLog(t)
	ctx := t.Context()
	cfg := must.Get(loadConfig("old.toml"))(t)
	logged := func() []string { return must.Get(newsroom.Folder("old").Logs()[0].List(ctx, "log/0/", ""))(t) }
	before := logged()
	for _, c := range []restoreCmd{{}, {Folder: "backup"}, {Died: head.Add(time.Minute)}, {Died: head.Add(-time.Hour)}} {
		c.Config = "old.toml"
		if err := c.Run(ctx); err == nil || !strings.Contains(err.Error(), "--died "+head.UTC().Format(time.RFC3339)) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
	must.Succeed(t, restoreCmd{configArg: configArg{"old.toml"}, Rehearse: true}.Run(ctx))
	if exists("spool/member") || !slices.Equal(before, logged()) {
		t.Fatal("a refusal or a rehearsal has changed something")
	}
	for want, c := range []restoreCmd{{Folder: "backup", GoBack: true}, {Folder: "backup", Died: head}} {
		c.Config = "old.toml"
		must.Succeed(t, errors.Join(os.RemoveAll("spool"), c.Run(ctx)))
		if needed := must.Get(archive.NeededOnDisk(ctx, cfg.node))(t); len(needed) != want {
			t.Errorf("after %+v, the spool has %d bundles", c, len(needed))
		}
	}
}

func TestAConvertedBackupIsWholeOnlyWhileTheArchiveIsAsItWas(t *testing.T) {
	ctx := t.Context()
	c := restoreCmd{Folder: t.TempDir()}
	store := newsroom.Folder(t.TempDir())
	expect := func(when string, noLog, want, refused bool) {
		if got, err := c.isConvertedWhole(ctx, store, noLog); (err != nil) != refused || err == nil && got != want {
			t.Errorf("%s: %t, %v", when, got, err)
		}
	}
	expect("one that was not converted", true, false, false)
	must.Succeed(t, os.WriteFile(filepath.Join(c.Folder, archive.HeededFile), archive.Digest(nil), 0o600))
	expect("without the operator's word", true, false, true)
	c.Died = time.Now()
	expect("at first", true, true, false)
	expect("once there is a log", false, false, false)
	must.Succeed(t, store.Put(ctx, "later"+archive.MemoSuffix, 0, nil))
	expect("once the earlier release has left another memo", true, false, true)
}

func TestASalvagedDiskThatIsBehindGivesWayToTheLog(t *testing.T) {
	virtual.Test(t, testASalvagedDiskThatIsBehindGivesWayToTheLog)
}

func testASalvagedDiskThatIsBehindGivesWayToTheLog(t *testing.T) {
	head := layLog(t)
	must.Succeed(t, os.RemoveAll("backup/"+archiveBackup))
	must.Succeed(t, restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup", Died: head}.Run(t.Context()))
	if needed := must.Get(archive.NeededOnDisk(t.Context(), must.Get(loadConfig("old.toml"))(t).node))(t); len(needed) != 1 {
		t.Errorf("the spool has %d bundles", len(needed))
	}
}

func TestABackupThatIsLaterThanTheLogShowsItStaleAndIsTaken(t *testing.T) {
	virtual.Test(t, testABackupThatIsLaterThanTheLogShowsItStaleAndIsTaken)
}

func testABackupThatIsLaterThanTheLogShowsItStaleAndIsTaken(t *testing.T) {
	ctx := t.Context()
	head := layLogAfter(t, func() { // the archive will be put back to this
		must.Succeed(t, os.CopyFS("earlier", os.DirFS("old")))
		time.Sleep(time.Minute)
	})
	must.Succeed(t, errors.Join(os.RemoveAll("old"), os.Rename("earlier", "old")))
	cfg := must.Get(loadConfig("old.toml"))(t)
	cfg.node.Archives = newsroom.Folder("old").Logs()
	c := restoreCmd{configArg: configArg{"old.toml"}, Folder: "backup", Died: must.Get(intake.LogHead(ctx, cfg.node))(t)}
	if err := c.Run(ctx); err == nil || !strings.Contains(err.Error(), "--stale") || exists("spool/member") {
		t.Fatalf("it gives %v", err)
	}
	c.Died = time.Time{}
	c.Stale = true
	got := must.Get(c.recoverSpool(ctx, cfg, newsroom.Folder("old"), intake.Recovery{Stopped: true}))(t)
	if !got.Stale || head.Sub(got.Time) > mostLag {
		t.Errorf("it gives %+v, and the backup is of %v", got, head)
	}
}

func TestAnArchiveIsLeftOutOfARestoreOnlyOnTheOperatorsWord(t *testing.T) {
	virtual.Test(t, testAnArchiveIsLeftOutOfARestoreOnlyOnTheOperatorsWord)
}

func testAnArchiveIsLeftOutOfARestoreOnlyOnTheOperatorsWord(t *testing.T) {
	c := restoreCmd{configArg: configArg{"two.toml"}, Died: layLog(t)}
	must.Succeed(t, errors.Join(
		os.WriteFile("two.toml", []byte("intake = 'intake.toml'\nlisten = '127.0.0.1:2'\ndocuments = 'old'\nmirror = [{documents = 'faulty'}]"), 0o600),
		os.MkdirAll("faulty/ma/mark/0", 0o700), // which cannot be read
	))
	if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--without") || exists("spool/member") {
		t.Fatalf("it gives %v", err)
	}
	c.Without = "faulty"
	if err := c.Run(t.Context()); !errors.Is(err, intake.ErrUnproven) || !strings.Contains(err.Error(), "--desks-are-off") || exists("spool/member") {
		t.Fatalf("with no word on the old desks it gives %v", err)
	}
	c.DesksAreOff = true
	must.Succeed(t, c.Run(t.Context()))
}

func TestARestoreLeavesOutAFolderThatCannotBeMade(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := restoreCmd{configArg: configArg{"two.toml"}, Died: layLog(t), DesksAreOff: true}
		must.Succeed(t, errors.Join(
			os.WriteFile("two.toml", []byte("intake = 'intake.toml'\nlisten = '127.0.0.1:2'\ndocuments = 'old'\nmirror = [{documents = 'failed/mirror'}]"), 0o600),
			os.WriteFile("failed", nil, 0o600),
		))
		if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--without") {
			t.Fatalf("it gives %v", err)
		}
		c.Without = "failed"
		must.Succeed(t, c.Run(t.Context()))
	})
}

func TestARestoreSoonNamesAnArchiveThatHangs(t *testing.T) {
	virtual.Test(t, testARestoreSoonNamesAnArchiveThatHangs)
}

func testARestoreSoonNamesAnArchiveThatHangs(t *testing.T) {
	c := restoreCmd{configArg: configArg{"two.toml"}, Died: layLog(t)}
	answer := make(chan struct{})
	bucket := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-answer
		w.WriteHeader(http.StatusForbidden)
	}))
	defer bucket.Close()
	must.Succeed(t, errors.Join(
		os.WriteFile("two.toml", []byte("intake = 'intake.toml'\nlisten = '127.0.0.1:2'\ndocuments = 'old'\n"+
			"mirror = [{url = '"+bucket.URL+"/tips', region = 'here', credentials = 'credentials'}]"), 0o600),
		os.WriteFile("credentials", []byte("user\nsecret\n"), 0o600),
	))
	defer func(was *os.File) { os.Stdout = was }(os.Stdout)
	os.Stdout = must.Get(os.Create("said"))(t)
	defer os.Stdout.Close()
	done := make(chan error)
	go func() { done <- c.Run(t.Context()) }()
	time.Sleep(5 * time.Second)
	said := string(must.Get(os.ReadFile("said"))(t))
	close(answer)
	err := <-done
	if strings.Count(said, "\n") != 1 || !strings.Contains(said, "/tips") || !strings.Contains(said, "--without") {
		t.Errorf("it says %q, and then %v", said, err)
	}
}
