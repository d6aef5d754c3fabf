package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
)

func TestNoBackupDestroysOneThatMayHoldMore(t *testing.T) {
	virtual.Test(t, testNoBackupDestroysOneThatMayHoldMore)
}

func testNoBackupDestroysOneThatMayHoldMore(t *testing.T) {
	ctx := t.Context()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	path := filepath.Join(t.TempDir(), "backup")
	backup := &clusterBackup{file, path}
	kept := func(want []byte) bool {
		has := func(path string) bool { return bytes.Equal(must.Get(os.ReadFile(path))(t), want) }
		return slices.ContainsFunc(must.Get(filepath.Glob(path+"*"))(t), has)
	}
	must.Succeed(t, s.Nodes[0].Swap(ctx, intake.Entry{Key: "account", Value: []byte("x")}))
	must.Succeed(t, backup.Run(ctx))
	monday := must.Get(os.ReadFile(path))(t)
	must.Succeed(t, backup.Run(ctx))
	tuesday := must.Get(os.ReadFile(path))(t)
	if kept(monday) {
		t.Error("backups of one cluster pile up")
	}

	s.Stop(0)
	must.Succeed(t, (&clusterSalvage{file, path, "", true}).Run(ctx))
	if !kept(tuesday) {
		t.Error("a salvage has destroyed the last backup")
	}

	salvaged := must.Get(os.ReadFile(path))(t)
	must.Succeed(t, os.RemoveAll(s.Configs[0].Dir))
	must.Succeed(t, (&clusterCreate{file}).Run())
	s.Start()
	must.Succeed(t, backup.Run(ctx))
	if !kept(salvaged) || !kept(tuesday) {
		t.Error("the backup of a new and empty cluster has destroyed the old one's")
	}

	for i := range 20 {
		must.Succeed(t, s.Nodes[0].Swap(ctx, intake.Entry{Key: fmt.Sprint("account", i), Value: []byte("x")}))
	}
	path = filepath.Join(t.TempDir(), "backup")
	must.Succeed(t, os.WriteFile(path, tuesday, 0o600))
	must.Succeed(t, (&clusterBackup{file, path}).Run(ctx))
	if !kept(tuesday) {
		t.Error("the backup of a new cluster that has since outgrown the old one has destroyed that one's")
	}
}

func TestABackupThatKnowsOfFewerCellsReplacesNone(t *testing.T) {
	virtual.Test(t, testABackupThatKnowsOfFewerCellsReplacesNone)
}

func testABackupThatKnowsOfFewerCellsReplacesNone(t *testing.T) {
	ctx := t.Context()
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	path := filepath.Join(t.TempDir(), "backup")
	must.Succeed(t, (&clusterBackup{file, path}).Run(ctx))
	whole := must.Get(os.ReadFile(path))(t)

	forgetful := must.Get(file.findService(ctx))(t)
	forgetful.cells = cells.List{forgetful.own()}
	wantError(t, forgetful.backUp(ctx, path), "has cell 1")
	if !bytes.Equal(must.Get(os.ReadFile(path))(t), whole) {
		t.Error("the only copy of cell 1 is gone")
	}
}

// backUpWithout makes a backup while one cell cannot be reached.
func backUpWithout(t *testing.T, file intakeFile, path string, down int) {
	var s *service
	testnet.Eventually(t, "every cell is known", func() bool {
		s = must.Get(file.findService(t.Context()))(t)
		return !slices.ContainsFunc(s.cells, func(c cells.Cell) bool { return len(c.Addresses()) == 0 })
	})
	s.cells[down].Nodes = nil
	if err := s.backUp(t.Context(), path); !errors.Is(err, backupfile.ErrIncomplete) {
		t.Fatalf("it gives %v", err)
	}
}

func TestABackupThatLacksACellCanBeRead(t *testing.T) {
	virtual.Test(t, testABackupThatLacksACellCanBeRead)
}

func testABackupThatLacksACellCanBeRead(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	cfg := s.Configs[0]
	path := filepath.Join(t.TempDir(), "backup")
	backUpWithout(t, fileOf(t, cfg), path, 1)
	if err := intake.ReadBackup(cfg, path+incompleteSuffix, func(intake.Record) {}, func(intake.Entry) {}); err != nil {
		t.Errorf("reading it gives %v", err)
	}
	if found := backupfile.Cells(cfg, path+incompleteSuffix); len(found) != 1 {
		t.Errorf("it is said to have the cells %v", found)
	}
}

func TestAnIncompleteBackupReplacesNoneThatHasMoreCells(t *testing.T) {
	virtual.Test(t, testAnIncompleteBackupReplacesNoneThatHasMoreCells)
}

func testAnIncompleteBackupReplacesNoneThatHasMoreCells(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 3}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	path := filepath.Join(t.TempDir(), "backup")
	backUpWithout(t, file, path, 2)
	monday := must.Get(os.ReadFile(path + incompleteSuffix))(t)
	for range 2 {
		backUpWithout(t, file, path, 1)
	}
	files := must.Get(filepath.Glob(path + "*"))(t)
	if len(files) != 2 || !bytes.Equal(must.Get(os.ReadFile(files[1]))(t), monday) {
		t.Errorf("there are %q, want the latest, and the last that has cell 1", files)
	}
}

func TestARestoreLeavesALoneCellThatServesAlone(t *testing.T) {
	virtual.Test(t, testARestoreLeavesALoneCellThatServesAlone)
}

func testARestoreLeavesALoneCellThatServesAlone(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	path := filepath.Join(t.TempDir(), "backup")
	must.Succeed(t, (&clusterBackup{fileOf(t, s.Configs[0]), path}).Run(t.Context()))
	empty := s.Configs[0]
	empty.Dir = t.TempDir()
	empty.Peers = []string{empty.Cluster}
	empty.Cluster = "127.0.0.1:1"
	restore := &clusterRestore{intakeFile: fileOf(t, empty), File: path}
	wantError(t, restore.Run(t.Context()), "a node still has data")
	s.Stop(0)
	must.Succeed(t, restore.Run(t.Context()))
}

func TestANodeThatCannotSayWhichCellsThereAreGivesNoWholeBackup(t *testing.T) {
	virtual.Test(t, testANodeThatCannotSayWhichCellsThereAreGivesNoWholeBackup)
}

func testANodeThatCannotSayWhichCellsThereAreGivesNoWholeBackup(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	path := filepath.Join(t.TempDir(), "backup")
	must.Succeed(t, (&clusterBackup{fileOf(t, s.Configs[0]), path}).Run(t.Context()))
	s.Stop(0)
	cfg := s.Configs[0]
	cfg.Dir = t.TempDir()
	file := fileOf(t, cfg)
	must.Succeed(t, (&clusterRestore{intakeFile: file, File: path}).Run(t.Context()))

	cfg.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	ctx, cancel := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	defer starting.Wait()
	defer cancel()
	starting.Go(func() {
		if node, err := intake.Listen(ctx, cfg); err == nil {
			node.Close()
		}
	})
	statusSays(t, file, false, "it has yet to get a view")

	path = filepath.Join(t.TempDir(), "backup")
	if err := (&clusterBackup{file, path}).Run(ctx); !errors.Is(err, backupfile.ErrIncomplete) {
		t.Errorf("a backup without cell 1 gives %v", err)
	}
	if err := intake.ReadBackup(cfg, path+incompleteSuffix, func(intake.Record) {}, func(intake.Entry) {}); err != nil {
		t.Errorf("its own cell is not saved: %v", err)
	}
}

func TestALoneNodeWhoseCertificateHasRunOutGivesAWholeBackup(t *testing.T) {
	virtual.Test(t, testALoneNodeWhoseCertificateHasRunOutGivesAWholeBackup)
}

func testALoneNodeWhoseCertificateHasRunOutGivesAWholeBackup(t *testing.T) {
	o := newOffline(t, testnet.Options{}, 0)
	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Lifetime: -2 * time.Hour}))
	o.Nodes[0] = must.Get(intake.Listen(t.Context(), o.Configs[0]))(t)
	must.Succeed(t, (&clusterBackup{fileOf(t, o.Configs[0]), filepath.Join(t.TempDir(), "backup")}).Run(t.Context()))
}

// A sweep goes by such a backup, and removes the documents of any cell that it lacks.
func TestABackupByANodeWithAnOldViewLacksNoNewCell(t *testing.T) {
	virtual.Test(t, testABackupByANodeWithAnOldViewLacksNoNewCell)
}

func testABackupByANodeWithAnOldViewLacksNoNewCell(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1}, intake.Config{})
	connected, cut := context.WithCancel(t.Context())
	defer cut()
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		toMixNetwork := !strings.Contains(address, ":1500")
		if toMixNetwork && connected.Err() != nil {
			return nil, net.ErrClosed
		}
		conn, err := netio.Dial(ctx, network, address)
		if toMixNetwork && err == nil {
			context.AfterFunc(connected, func() { conn.Close() })
		}
		return conn, err
	}
	s.Start()
	file := fileOf(t, s.Configs[0])
	statusSays(t, file, true)
	cut()
	s.AddCell()
	s.StartNodes([]int{1})
	must.Get(dialCell(s, 1))(t)

	backup := filepath.Join(t.TempDir(), "backup")
	err := (&clusterBackup{file, backup}).Run(testservice.Context(t))
	if err == nil && !slices.Contains(backupfile.Cells(s.Configs[0], backup), 1) {
		t.Error("the backup succeeds without cell 1")
	}
}
