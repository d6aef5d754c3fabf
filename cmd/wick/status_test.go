package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store/replica"
)

type writerFunc func()

func (w writerFunc) Write(p []byte) (int, error) { w(); return len(p), nil }

// install.sh restarts the next desk, and the manual erases a disk, "once status succeeds". The test asks
// at the moment when a node that was wiped writes the first line of its log, long before it has anything.
func TestStatusFailsWhileAWipedNodeIsStillAskingToJoin(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{})
	file := intakeFile{filepath.Join(t.TempDir(), "intake.toml")}
	must.Succeed(t, os.WriteFile(file.Config, must.Get(toml.Marshal(s.Configs[0]))(t), 0o600))
	var table strings.Builder
	status := func() error {
		table.Reset()
		return (&clusterStatus{file}).print(ctx, &table)
	}
	s.Stop(2)
	testnet.Eventually(t, "the other two serve", func() bool { status(); return strings.Count(table.String(), "serving") == 2 })

	wiped := must.Get(spoolconfig.Of(s.Configs[2]))(t)
	must.Succeed(t, os.RemoveAll(wiped.Dir))
	logging := make(chan struct{})
	stopped := make(chan struct{})
	held := sync.OnceFunc(func() { close(logging); <-ctx.Done() })
	wiped.Log = slog.New(slog.NewTextHandler(writerFunc(held), nil))
	go func() {
		defer close(stopped)
		if node, err := replica.Open(ctx, wiped); err == nil {
			node.Close()
		}
	}()
	defer func() { cancel(); <-stopped }()
	<-logging
	for range 3 { // the others may be busy for a moment
		if status() == nil {
			t.Fatalf("status succeeds, and %s has an empty disk and no vote:\n%s", wiped.Address, &table)
		}
	}
}
