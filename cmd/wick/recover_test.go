package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestALoneNodeWithAnArchiveOutlivesItsDisk(t *testing.T) {
	virtual.Test(t, testALoneNodeWithAnArchiveOutlivesItsDisk)
}

func testALoneNodeWithAnArchiveOutlivesItsDisk(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.StartQuickly(t, testnet.Options{}, intake.Config{ArchiveDirs: []string{t.TempDir()}})
	file := fileOf(t, s.Configs[0])
	backup := filepath.Join(t.TempDir(), "backup")
	must.Succeed(t, (&clusterBackup{file, backup}).Run(ctx))
	must.Succeed(t, s.Nodes[0].Swap(ctx, intake.Entry{Key: "order", Value: []byte("paid")}))
	elsewhere := s.Configs[0]
	elsewhere.Dir = t.TempDir()
	wantError(t, (&clusterRestore{intakeFile: fileOf(t, elsewhere)}).Run(ctx), "--force")
	s.Stop(0)
	must.Succeed(t, os.RemoveAll(s.Configs[0].Dir))

	must.Succeed(t, (&clusterCreate{file}).Run())
	if _, err := intake.Listen(ctx, s.Configs[0]); !errors.Is(err, intake.ErrWentBack) {
		t.Fatalf("a spool that is made anew starts with %v", err)
	}
	wantError(t, (&clusterRestore{intakeFile: file}).Run(ctx), "move it away")
	must.Succeed(t, os.RemoveAll(s.Configs[0].Dir))
	wantError(t, (&clusterRestore{intakeFile: file, File: backup}).Run(ctx), "--go-back")
	must.Succeed(t, (&clusterRestore{intakeFile: file}).Run(ctx))
	s.Start()
	if e := must.Get(s.Nodes[0].Get(ctx, "order"))(t); string(e.Value) != "paid" {
		t.Errorf("the order is %q", e.Value)
	}
}
