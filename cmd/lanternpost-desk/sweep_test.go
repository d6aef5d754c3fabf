package main

import (
	"errors"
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
)

func sweep(t *testing.T, file string, spool []byte, script string) error {
	standIn(t, spool, script)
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
			must.Get(archive.Copy(t.Context(), archive.Folder("new"), archive.Folder("old"), true))(t)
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
			if held(folder) > 0 || !names[memo] || !names["mark"] || !names["minutes"] {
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
	must.Succeed(t, errors.Join(archive.ForgetCluster("spool"), archive.Reserve(t.Context(), archive.Folder("old"), []wick.Cell{0})))
	if sweep(t, "old.toml", left.emptied, "") == nil {
		t.Error("it succeeds in a rehearsal")
	}
	if held("old") != len(left.archive) {
		t.Errorf("%d parts are left", held("old"))
	}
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
	must.Succeed(t, errors.Join(os.CopyFS("old", left.archive), archive.Folder("old").Put(t.Context(), "mark-1", 0, nil)))
	if err := sweep(t, "old.toml", left.empty, ""); err == nil || held("old") != len(left.archive) {
		t.Errorf("it gives %v, and leaves %d parts", err, held("old"))
	}
	must.Succeed(t, intake.ListCells("service.key", intake.CellOrder{Retire: []wick.Cell{1}}))
	must.Succeed(t, sweep(t, "old.toml", left.empty, ""))
}

func TestASweepWaitsForAnotherCellToTakeOver(t *testing.T) {
	virtual.Test(t, testASweepWaitsForAnotherCellToTakeOver)
}

func testASweepWaitsForAnotherCellToTakeOver(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	cfg := config{node: s.Configs[0]}
	store := archive.Folder(t.TempDir())
	must.Succeed(t, store.Put(ctx, "mark", 0, nil))
	testnet.Eventually(t, "the other cell to answer", func() bool { return len(cells.Load(cfg.node.Dir)) == 2 && checkTenancies(ctx, cfg, store) == nil })
	must.Succeed(t, archive.Reserve(ctx, store, []wick.Cell{1})) // so the tenancy is some earlier cluster's
	if err := checkTenancies(ctx, cfg, store); err == nil || !strings.Contains(err.Error(), "take-over") {
		t.Errorf("it gives %v", err)
	}
}
