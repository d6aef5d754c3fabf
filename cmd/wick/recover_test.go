package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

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

func TestALoneNodeWithNoArchiveOutlivesDamageToItsSpool(t *testing.T) {
	refusals := map[string]string{"a bad database": "is damaged", "the last writes cleanly lost": "cluster salvage"}
	for name, damage := range map[string]func(t *testing.T, member, earlier string){
		"a bad database": func(t *testing.T, member, _ string) {
			path := filepath.Join(member, "snap", "db")
			db := must.Get(os.ReadFile(path))(t)
			for i := 2 * os.Getpagesize(); i < len(db); i += 64 {
				db[i] ^= 1
			}
			must.Succeed(t, os.WriteFile(path, db, 0o600))
		},
		"the last writes cleanly lost": func(t *testing.T, member, earlier string) {
			for _, part := range []string{"snap", "wal", "sum"} {
				must.Succeed(t, os.RemoveAll(filepath.Join(member, part)))
				must.Succeed(t, os.Rename(filepath.Join(earlier, part), filepath.Join(member, part)))
			}
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := testservice.Context(t)
			s := testservice.StartQuickly(t, testnet.Options{}, intake.Config{})
			file := fileOf(t, s.Configs[0])
			member := filepath.Join(s.Configs[0].Dir, "member")
			backup := filepath.Join(t.TempDir(), "backup")
			salvage := &clusterSalvage{intakeFile: file, File: backup}
			wantError(t, salvage.Run(ctx), "in use")
			s.Stop(0)
			earlier := t.TempDir()
			must.Succeed(t, os.CopyFS(earlier, os.DirFS(member)))
			s.Start()
			must.Succeed(t, s.Nodes[0].Swap(ctx, intake.Entry{Key: "order", Value: []byte("paid")}))
			// The log is as a crash would have left it, with nothing that an orderly stop adds.
			synctest.Wait()
			log := filepath.Join(member, "archive")
			crashed := filepath.Join(t.TempDir(), "archive")
			must.Succeed(t, os.CopyFS(crashed, os.DirFS(log)))
			s.Stop(0)
			must.Succeed(t, os.RemoveAll(log))
			must.Succeed(t, os.Rename(crashed, log))
			damage(t, member, earlier)
			_, err := intake.Listen(ctx, s.Configs[0])
			wantError(t, err, refusals[name])

			must.Succeed(t, salvage.Run(ctx))
			must.Succeed(t, os.RemoveAll(s.Configs[0].Dir))
			must.Succeed(t, (&clusterRestore{intakeFile: file, File: backup}).Run(ctx))
			s.Start()
			if e := must.Get(s.Nodes[0].Get(ctx, "order"))(t); string(e.Value) != "paid" {
				t.Errorf("the order is %q", e.Value)
			}
			must.Succeed(t, s.Nodes[0].Archived(ctx))
		})
	}
}
