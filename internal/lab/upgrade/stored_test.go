//go:build linux

package upgrade

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
)

// TestWhatEarlierCommitsStoredOpens follows docs/upgrades.md, with the real programs, from each way of having stored a tip line.
func TestWhatEarlierCommitsStoredOpens(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		commit, way string
		open        func(*testing.T, *fixture.World)
		sources     func(*testing.T, *fixture.World, *fixture.Editor)
	}{
		{fixture.Level4, "spool", finishUpgrade, allGoOn},
		{fixture.Level4, "backup", restoreBackup, someGoOn},
		{fixture.Level3, "spool", finishUpgrade, someGoOn},
		{fixture.Level3, "backup", restoreBackup, nil},
		{fixture.Level2, "spool", salvageSpools, someGoOn},
		{fixture.Level2, "backup", restoreBackup, nil},
		{fixture.Level1, "spool", salvageSpools, someGoOn},
		{fixture.Level1, "backup", restoreSpoolBackup, nil},
	} {
		t.Run(c.commit+" "+c.way, func(t *testing.T) {
			t.Parallel()
			w := openWithThis(t, c.commit, c.open)
			ann := compareAnswers(t, w)
			editorsGoOn(t, w, ann)
			if c.sources != nil {
				c.sources(t, w, ann)
			}
		})
	}
}

// openWithThis has this commit's programs serve what an earlier one stored.
func openWithThis(t *testing.T, commit string, open func(*testing.T, *fixture.World)) *fixture.World {
	this := buildThis(t)
	w := fixture.Open(t, commit)
	w.Programs = this.dir
	must.Get(w.Run(w.Path("cell0"), "wick", "key", "cells", "../root.key", "service.key", "--add", "0,1"))(t)
	w.Renew()
	w.StartBucket()
	w.StartNetwork()
	open(t, w)
	w.AwaitDesks()
	return w
}

func finishUpgrade(t *testing.T, w *fixture.World) {
	w.StartDesks()
	w.Eventually("the desks to pause", func() error {
		_, err := w.Run(w.Etc(0), "wick", "cluster", "status", "intake.toml", "--serving")
		return err
	})
	if status := must.Get(w.Run(w.Etc(0), "wick", "cluster", "status", "intake.toml", "--serving"))(t); !strings.Contains(status, "PAUSED") {
		t.Fatalf("the status does not say that the service is paused:\n%s", status)
	}
	must.Get(w.Run(w.Etc(0), "wick", "cluster", "finish-upgrade", "intake.toml"))(t)
}

// restoreEach moves the spools away, and restores each cell on its own desk. The first fails, to name the other.
func restoreEach(t *testing.T, w *fixture.World, restore func(cell int) (string, error)) {
	for cell := range fixture.Cells {
		must.Succeed(t, os.Rename(w.Spool(cell), w.Spool(cell)+"-old"))
		said, _ := restore(cell)
		if strings.Contains(said, "these parts") {
			t.Errorf("the restore names lost parts: %s", said)
		}
	}
	w.StartDesks()
}

func restoreBackup(t *testing.T, w *fixture.World) {
	restoreEach(t, w, func(cell int) (string, error) {
		return w.Run(w.Etc(cell), "lanternpost-desk", "restore", "desk.toml", w.Path("backup"))
	})
}

func restoreSpoolBackup(t *testing.T, w *fixture.World) {
	restoreEach(t, w, func(cell int) (string, error) {
		return w.Run(w.Etc(cell), "wick", "cluster", "restore", "intake.toml", w.Path("backup", "spool.backup"))
	})
}

func salvageSpools(t *testing.T, w *fixture.World) {
	var before []map[string][32]byte
	for cell := range fixture.Cells {
		before = append(before, fingerprint(t, w.Spool(cell)))
		said, err := w.Run(w.Etc(cell), "lanternpost-desk", "run", "desk.toml")
		if err == nil || !strings.Contains(said, "salvage") || !maps.Equal(before[cell], fingerprint(t, w.Spool(cell))) {
			t.Errorf("a desk has changed its spool, or does not say what to do with it: %s", said)
		}
	}
	restoreEach(t, w, func(cell int) (string, error) {
		file := string(must.Get(os.ReadFile(filepath.Join(w.Etc(cell), "intake.toml")))(t))
		must.Succeed(t, os.WriteFile(filepath.Join(w.Etc(cell), "old.toml"), []byte(strings.Replace(file, "/spool", "/spool-old", 1)), 0o600))
		must.Get(w.Run(w.Etc(cell), "wick", "cluster", "salvage", "old.toml", "old.backup"))(t)
		for path, sum := range fingerprint(t, w.Spool(cell)+"-old") {
			if before[cell][strings.Replace(path, "/spool-old", "/spool", 1)] != sum {
				t.Errorf("the salvage has changed %s", path)
			}
		}
		return must.Get(w.Run(w.Etc(cell), "wick", "cluster", "restore", "intake.toml", "old.backup"))(t), nil
	})
}

// compareAnswers asks all that the story's editors asked, and returns the administrator.
func compareAnswers(t *testing.T, w *fixture.World) *fixture.Editor {
	var ann *fixture.Editor
	w.Eventually("a sign-in", func() (err error) {
		ann, err = w.TrySignIn("ann")
		return err
	})
	bea := w.SignIn("bea")
	bea.Cell = 1
	if _, err := w.TrySignIn("carl"); err == nil {
		t.Error("an editor who was removed has signed in")
	}
	for name, editor := range map[string]*fixture.Editor{"ann": ann, "bea": bea} {
		var now fixture.Answers
		w.Eventually("whole answers", func() (err error) {
			now, err = editor.Record()
			return err
		})
		for _, difference := range expected(t, w, w.Answers[name], now).Differences(now) {
			t.Errorf("%s: %s", name, difference)
		}
	}
	return ann
}

type object = map[string]any

// expected returns an editor's answers as they must be now.
func expected(t *testing.T, w *fixture.World, was, now fixture.Answers) fixture.Answers {
	path := func(source string) string { return "/api/conversations/" + w.Sources[source].ID }
	page := func(a fixture.Answers, source string) object { return a[path(source)+"?from=0"].(object) }
	document := func(source string) object {
		return page(was, source)["entries"].([]any)[1].(object)["document"].(object)
	}
	eachRow := func(change func(object)) {
		for _, answer := range was {
			rows, _ := answer.([]any)
			for _, row := range rows {
				change(row.(object))
			}
		}
	}
	set := func(source, field string, value any) {
		page(was, source)[field] = value
		eachRow(func(row object) {
			if row["id"] == w.Sources[source].ID {
				row[field] = value
			}
		})
	}

	// Every session has ended. Of the two documents that were arriving, one is cut off. The other had all
	// its bytes acknowledged, and so must be whole, and is news.
	if document("uploading")["verdict"] != "unfinished" || document("held")["verdict"] != "unfinished" {
		t.Fatal("the story has no documents that are arriving")
	}
	document("uploading")["verdict"] = "damaged"
	held := document("held")
	held["verdict"] = "verified"
	held["saved"] = held["size"]
	was[path("held")+"/documents/1"] = held["sha256"]
	set("held", "active", page(now, "held")["active"])

	// The changelog has these two: a deleted document no longer counts, and bea's restricted conversation hides her searches.
	set("shredded", "documents", 1.0)
	eachRow(func(event object) {
		if event["editor"] == "bea" && event["action"] == "searched" {
			event["detail"] = nil
		}
	})
	return was
}
