package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// markFor gives a folder the mark that a desk would.
func markFor(t *testing.T, folder string, address wick.Address) {
	must.Succeed(t, archive.Folder(folder).Put(t.Context(), "mark", 0, fmt.Appendf(nil, "wick archive mark 2\n{\"Address\":%q}", address.String())))
}

func sweep(t *testing.T, file string, spool []byte, script string) error {
	cfg := must.Get(loadConfig(file))(t)
	markFor(t, cfg.Documents, cfg.address)
	standIn(t, spool, script)
	defer func() { barrier = awaitArchived }()
	barrier = func(context.Context, config) error { return nil }
	return sweepCmd{configArg{file}, "swept"}.Run(t.Context())
}

// held returns how many of the newsroom's parts a folder has.
func held(folder string) (count int) {
	for path := range left.archive {
		if exists(folder + "/" + path) {
			count++
		}
	}
	return count
}

func TestASweepRemovesWhatWasPutBackOrRestored(t *testing.T) {
	virtual.Test(t, testASweepRemovesWhatWasPutBackOrRestored)
}

func testASweepRemovesWhatWasPutBackOrRestored(t *testing.T) {
	for name, leave := range map[string]func() (folder string){
		"put back": func() string { return "old" },
		"restored to": func() string {
			must.Get(archive.Copy(t.Context(), archive.Folder("new"), archive.Folder("old")))(t)
			must.Succeed(t, os.CopyFS("new", left.archive))
			return "new"
		},
	} {
		virtual.Step(t, name, func(t *testing.T) {
			layFolders(t, "old")
			memo := archive.Key{1}.Name() + "-memo"
			must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), archive.Folder("old").Put(t.Context(), memo, 0, nil)))
			folder := leave()
			must.Succeed(t, sweep(t, folder+".toml", left.emptied, ""))
			names := must.Get(archive.ListNames(t.Context(), archive.Folder(folder)))(t)
			if held(folder) > 0 || !names["mark"] || folder == "old" && (!names[memo] || !names["minutes"]) {
				t.Errorf("the archive has %v", names)
			}

			standIn(t, left.full, "") // a desk needs them after all
			must.Succeed(t, restoreCmd{configArg: configArg{folder + ".toml"}, Folder: "swept", ArchiveOnly: true}.Run(t.Context()))
			if held(folder) != len(left.archive) {
				t.Error("the sweep's backup does not bring them back")
			}
		})
	}
}

func TestASweepRemovesNothingThatAnyDeskMayNeed(t *testing.T) {
	virtual.Test(t, testASweepRemovesNothingThatAnyDeskMayNeed)
}

func testASweepRemovesNothingThatAnyDeskMayNeed(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, sweep(t, "old.toml", left.full, ""))
	if sweep(t, "old.toml", left.emptied, "exit 1") == nil {
		t.Error("it succeeds while a cell is down")
	}
	standIn(t, left.emptied, "")
	if (sweepCmd{configArg{"old.toml"}, "swept"}).Run(t.Context()) == nil {
		t.Error("it succeeds with no word that the log has the deletions")
	}
	if held("old") != len(left.archive) {
		t.Errorf("%d parts are left", held("old"))
	}
}

func TestASweepRemovesNothingUnlessEveryArchiveIsKnownAsTheNewsrooms(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		layFolders(t, "old")
		must.Succeed(t, errors.Join(
			os.CopyFS("other", left.archive),
			os.WriteFile("two.toml", []byte("intake = 'intake.toml'\nlisten = '127.0.0.1:2'\ndocuments = 'old'\nmirror = [{documents = 'other'}]"), 0o600),
		))
		refused := func(when string) {
			if err := sweep(t, "two.toml", left.empty, ""); err == nil || held("other") != len(left.archive) {
				t.Fatalf("%s it gives %v, and leaves %d parts", when, err, held("other"))
			}
		}
		refused("with no mark")
		must.Succeed(t, archive.Folder("other").Put(t.Context(), "mark", 0, nil))
		refused("with a mark that names nobody")
		markFor(t, "other", wick.Address{1})
		refused("with another newsroom's")
		markFor(t, "other", must.Get(loadConfig("two.toml"))(t).address)
		must.Succeed(t, sweep(t, "two.toml", left.empty, ""))
	})
}

func TestASweepWaitsForARetiredCellThatWasNeverEmptied(t *testing.T) {
	virtual.Test(t, testASweepWaitsForARetiredCellThatWasNeverEmptied)
}

func testASweepWaitsForARetiredCellThatWasNeverEmptied(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, os.CopyFS("old", left.archive))
	must.Succeed(t, cells.List{{Number: 0}, {Number: 1, Admission: directory.Retired}}.Save("spool"))
	if err := sweep(t, "old.toml", left.empty, ""); err == nil || held("old") != len(left.archive) {
		t.Errorf("it gives %v, and leaves %d parts", err, held("old"))
	}
}

func TestASweepWaitsForACellThatOnlyTheArchiveKnowsOf(t *testing.T) {
	virtual.Test(t, testASweepWaitsForACellThatOnlyTheArchiveKnowsOf)
}

func testASweepWaitsForACellThatOnlyTheArchiveKnowsOf(t *testing.T) {
	layFolders(t, "old")
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), archive.Folder("old").Put(t.Context(), "marked-by-1", 0, nil)))
	if err := sweep(t, "old.toml", left.empty, ""); err == nil || held("old") != len(left.archive) {
		t.Errorf("it gives %v, and leaves %d parts", err, held("old"))
	}
	must.Succeed(t, intake.ListCells("service.key", intake.CellOrder{Retire: []wick.Cell{1}}))
	must.Succeed(t, sweep(t, "old.toml", left.empty, ""))
}

func TestASweepWaitsForEveryCellsLog(t *testing.T) {
	virtual.Test(t, testASweepWaitsForEveryCellsLog)
}

func testASweepWaitsForEveryCellsLog(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.New(t, testnet.Options{Cells: 2}, intake.Config{})
	folder := t.TempDir()
	for _, node := range s.Configs {
		defer must.Get(newsroom.Open(ctx, newsroom.Config{Intake: node, Archive: archive.Folder(folder)}))(t).Close()
	}
	cfg := config{node: s.Configs[0]}
	testnet.Eventually(t, "the other cell to answer", func() bool { return len(cells.Load(cfg.node.Dir)) == 2 })
	must.Succeed(t, awaitArchived(ctx, cfg))
	other := s.Configs[1]
	other.Dir = t.TempDir()
	other.Archives = archive.Folder(folder).Logs()
	must.Get(intake.Recover(ctx, other, intake.Recovery{Force: true}))(t)
	if err := awaitArchived(testservice.Context(t), cfg); err == nil || !strings.Contains(err.Error(), "cell 1") {
		t.Errorf("once that has been replaced, it gives %v", err)
	}
}
