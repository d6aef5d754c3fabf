//go:build linux

package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
)

// A stored is one of the fixtures, as this commit's programs find it.
type stored struct {
	*fixture.World
	level    int
	this     build
	restored bool
}

// TestWhatEarlierCommitsStoredOpens follows docs/upgrades.md, with the real programs, from each way of having stored a tip line.
func TestWhatEarlierCommitsStoredOpens(t *testing.T) {
	t.Parallel()
	type sources func(*testing.T, stored, *fixture.Editor)
	for _, c := range []struct {
		level         int
		commit        string
		spool, backup sources
	}{
		{7, fixture.Level7, sessionsGoOn, someGoOn},
		{7, fixture.Level7Sealed, sessionsGoOn, nil},
		{6, fixture.Level6, sessionsGoOn, someGoOn},
		{6, fixture.Level6Sealed, sessionsGoOn, nil},
		{5, fixture.Level5, sessionsGoOn, nil},
		{5, fixture.Level5Sealed, someGoOn, nil},
		{4, fixture.Level4, allGoOn, someGoOn},
		{3, fixture.Level3, someGoOn, nil},
		{2, fixture.Level2, someGoOn, nil},
		{1, fixture.Level1, someGoOn, nil},
	} {
		open := func(t *testing.T, convert func(*stored, *testing.T), goOn sources) {
			w := openStored(t, c.level, c.commit)
			convert(&w, t)
			ann := compareAnswers(t, w)
			editorsGoOn(t, w.World, ann)
			if goOn != nil {
				goOn(t, w, ann)
			}
		}
		t.Run(c.commit, func(t *testing.T) { // in turn, since a fixture's machines have their addresses on record
			t.Parallel()
			t.Run("spool", func(t *testing.T) { open(t, (*stored).convertSpools, c.spool) })
			t.Run("backup", func(t *testing.T) { open(t, (*stored).restoreBackup, c.backup) })
		})
	}
}

// openStored starts all but the desks.
func openStored(t *testing.T, level int, commit string) stored {
	w := stored{fixture.Open(t, commit), level, buildThis(t), false}
	w.Programs = w.this.dir
	if level < 5 {
		must.Get(w.Run(w.Path("cell0"), "wick", "key", "cells", "../root.key", "service.key", "--add", "0,1"))(t)
	}
	w.AcceptOneArchive()
	w.Renew()
	for cell := range fixture.Cells { // or each desk would listen for half a minute, as on any disk that has lain idle
		must.Succeed(t, os.RemoveAll(filepath.Join(w.Spool(cell), "member", "last-served")))
	}
	if level == 1 {
		w.MoveBucketAside()
	}
	w.StartBucket()
	w.StartNetwork()
	return w
}

// flags are the converter's.
func (w stored) flags() []string {
	if w.level == 1 {
		return []string{"--old-archive", fixture.OldDeskFile}
	}
	return nil
}

// expectSentTo fails unless a command refuses, names the converter's, and leaves a folder as it was.
func (w stored) expectSentTo(t *testing.T, conversion, folder string, cell int, program string, args ...string) {
	t.Helper()
	before := fingerprint(t, folder)
	said, err := w.Run(w.Etc(cell), program, args...)
	if err == nil || !strings.Contains(said, conversion) || strings.Contains(said, "damaged") || !maps.Equal(before, fingerprint(t, folder)) {
		t.Errorf("%s %s has changed something, or does not say what to do: %s", program, args, said)
	}
}

func (w *stored) convertSpools(t *testing.T) {
	for cell := range fixture.Cells {
		if w.level == peer.Level {
			break
		}
		w.expectSentTo(t, "wick-convert spool", w.Spool(cell), cell, "lanternpost-desk", "run", "desk.toml")
		w.expectSentTo(t, "the desk's file", w.Spool(cell), cell, "wick-convert", "spool", "intake.toml")
		said := convertSpoolWithKills(t, w.this, w.Etc(cell), w.Spool(cell), append(w.flags(), "desk.toml")...)
		if again := must.Get(w.Run(w.Etc(cell), "wick-convert", "spool", "desk.toml"))(t); !strings.Contains(again, "already") {
			t.Errorf("the converter has said %q, and then %q", said, again)
		}
	}
	w.StartDesks()
	w.AwaitDesks()
}

// restoreBackup moves the spools away, and restores each cell on its own desk.
func (w *stored) restoreBackup(t *testing.T) { w.restoreWith(t) }

func (w *stored) restoreWith(t *testing.T, flags ...string) {
	w.restored = true
	backup := w.Path("backup")
	restore := append([]string{"restore", "--desks-are-off", "--root", w.Path("root.key")}, append(flags, "desk.toml")...)
	for cell := range fixture.Cells {
		must.Succeed(t, os.Rename(w.Spool(cell), filepath.Join(t.TempDir(), "spool")))
	}
	converted := backup
	if w.level < peer.Level {
		w.expectSentTo(t, "wick-convert backup", backup, 0, "lanternpost-desk", append(restore, backup)...)
		if w.level == 1 {
			backup = w.Path("backup", "spool.backup")
		}
		converted = convertBackupWithKills(t, w.this, w.Etc(0), "desk.toml", backup, w.flags()...)
	}
	asks := w.level < peer.Level && !slices.Contains(flags, "--go-back")
	for cell := range fixture.Cells {
		said, err := w.Run(w.Etc(cell), "lanternpost-desk", append(restore, converted)...)
		neverServed := err != nil && strings.Contains(said, "the archives have no log of this cell")
		if neverServed != asks {
			t.Errorf("the restore should ask whether this release has served: %t. It says: %s", asks, said)
		}
		if died := regexp.MustCompile(`--died (\S+Z)`).FindStringSubmatch(said); died != nil && (w.level == peer.Level || neverServed) { // or its log is whole
			said, err = w.Run(w.Etc(cell), "lanternpost-desk", append(restore, converted, "--died", died[1])...)
		}
		if doubted := regexp.MustCompile(`earlier restore \(1\):\s+(\w+)`).FindStringSubmatch(said); doubted != nil {
			said, err = w.Run(w.Etc(cell), "lanternpost-desk", append(restore, converted, "--undo", doubted[1])...)
		}
		if err != nil || !strings.Contains(said, fmt.Sprintf("Cell %d: restored", cell)) {
			t.Errorf("the restore says: %s", said)
		}
	}
	w.StartDesks()
	w.AwaitDesks()
}

// compareAnswers asks all that the story's editors asked, and returns the administrator.
func compareAnswers(t *testing.T, w stored) *fixture.Editor {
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
	ann.Await(w.Sources["held"].ID, "a document that waited for the archive", func(c fixture.Conversation) bool {
		held, _ := c.Find("held.txt")
		return held.Document.Verdict == "verified"
	})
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
func expected(t *testing.T, w stored, was, now fixture.Answers) fixture.Answers {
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
		for asked, answer := range was {
			if strings.HasPrefix(asked, path(source)+"?from=") {
				answer.(object)[field] = value
			}
		}
		eachRow(func(row object) {
			if row["id"] == w.Sources[source].ID {
				row[field] = value
			}
		})
	}

	// Of the two documents that were arriving, one had all its bytes acknowledged, and so must be whole, and is news.
	if document("uploading")["verdict"] != "unfinished" || document("held")["verdict"] != "unfinished" {
		t.Fatal("the story has no documents that are arriving")
	}
	held := document("held")
	held["verdict"] = "verified"
	held["saved"] = held["size"]
	was[path("held")+"/documents/1"] = held["sha256"]
	set("held", "active", page(now, "held")["active"])

	if w.restored { // which voids every version that an editor has
		eachRow(func(row object) { delete(row, "version") })
		for _, answer := range was {
			page, _ := answer.(object)
			delete(page, "version")
		}
	}
	// A program that reads an entry again calls its signer former if she has left the conversation since, as ann has this one.
	if restricted, reads := was[path("restricted")+"?from=0"].(object); reads && w.Sealed && w.restored {
		entries := restricted["entries"].([]any)
		entries[2].(object)["seal"] = "former" // her audience entry
		if w.level >= 7 {
			entries[3].(object)["seal"] = "former" // its share
		}
	}
	if w.level >= 5 {
		set("held", "version", page(now, "held")["version"])
		return was
	}

	// Every session has ended, so the other is cut off.
	document("uploading")["verdict"] = "damaged"
	// The changelog has these two: a deleted document no longer counts, and bea's restricted conversation hides her searches.
	set("shredded", "documents", 1.0)
	eachRow(func(event object) {
		if event["editor"] == "bea" && event["action"] == "searched" {
			event["detail"] = nil
		}
	})
	return was
}
