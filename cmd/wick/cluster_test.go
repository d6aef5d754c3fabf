package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
)

// The manual's commands, in the order of a bad week.
func TestClusterCommands(t *testing.T) {
	virtual.Test(t, testClusterCommands)
}

func testClusterCommands(t *testing.T) {
	ctx := t.Context()
	dir := t.TempDir()
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{})
	file := intakeFile{filepath.Join(dir, "intake.toml")}
	backup := filepath.Join(dir, "backup")
	expect := func(err error, want string) {
		t.Helper()
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	text, err := toml.Marshal(s.Configs[0])
	expect(err, "")
	expect(os.WriteFile(file.Config, text, 0o600), "")

	status := &clusterStatus{file}
	expect(status.Run(ctx), "")
	expect((&clusterCreate{file}).Run(), "already holds a cluster's data")
	expect((&clusterBackup{file, backup}).Run(ctx), "")
	expect((&clusterBackup{file, s.Configs[0].Key}).Run(ctx), "is not a backup")
	expect((&clusterAdd{file, "nowhere"}).Run(ctx), "give a host and port")
	expect((&clusterRemove{file, "127.0.0.1:1"}).Run(ctx), "is not in the cluster")
	expect((&clusterSalvage{file, backup, "", true}).Run(ctx), "is in use")

	s.Stop(2)
	expect(status.Run(ctx), "not every node is serving")
	expect((&clusterReplace{file, s.Configs[2].Cluster, "127.0.0.1:1"}).Run(ctx), "")
	expect(status.Run(ctx), "not every node is serving") // a restart now would wait for the one that is invited

	s.Stop(1)
	s.Stop(0)
	expect((&clusterBackup{file, backup}).Run(ctx), "no node that could do this")
	expect((&clusterSalvage{file, backup, "", false}).Run(ctx), "--accept-loss")
	expect((&clusterSalvage{file, file.Config, "", true}).Run(ctx), "is not a backup")
	expect((&clusterSalvage{file, backup, "", true}).Run(ctx), "")
	expect((&clusterRestore{intakeFile: file, File: backup}).Run(ctx), "move it away")
	expect(os.RemoveAll(s.Configs[0].Dir), "")
	s.Configs[0].Peers = nil // or it would wait for them
	text, err = toml.Marshal(s.Configs[0])
	expect(err, "")
	expect(os.WriteFile(file.Config, text, 0o600), "")
	expect((&clusterRestore{intakeFile: file, File: backup}).Run(ctx), "")
	cfg, err := file.load()
	expect(err, "")
	restored, err := store.Open(ctx, cfg)
	expect(err, "")
	defer restored.Close()
	expect(status.Run(ctx), "")
}

func TestReplacingALoneNodeIsRefusedAndChangesNothing(t *testing.T) {
	virtual.Test(t, testReplacingALoneNodeIsRefusedAndChangesNothing)
}

func testReplacingALoneNodeIsRefusedAndChangesNothing(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	err := (&clusterReplace{file, s.Configs[0].Cluster, "127.0.0.1:1"}).Run(t.Context())
	wantError(t, err, "the cluster's only node")
	statusSays(t, file, true)
}
