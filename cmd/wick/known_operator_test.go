package main

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store/replica"
)

func TestARevocationFromOldCopiesRollsNoCardBack(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1221", `the revocation publishes "the old card"`) {
		return
	}
	o := newOffline(t, testnet.Options{}, 0)
	must.Succeed(t, intake.SignCard(o.root, []byte("the old card"), o.nodes))
	spare := t.TempDir()
	for name, original := range map[string]string{"root.key": o.root, "service.key": o.nodes, "network.toml": o.Configs[0].Network} {
		must.Succeed(t, os.WriteFile(filepath.Join(spare, name), must.Get(os.ReadFile(original))(t), 0o600))
	}
	must.Succeed(t, intake.SignCard(o.root, []byte("the new card"), o.nodes))
	o.Start()
	o.Net.AwaitEveryGateway(t)
	o.Net.Await(t, func(v *directory.View) bool { return string(v.Charter(o.Address).Card) == "the new card" })

	revoke := keyRevoke{keyCertify{Root: spare + "/root.key", Out: spare + "/service.key", Days: 90}, true, nil}
	if err := revoke.Run(testservice.Context(t)); err != nil {
		wantError(t, err, "old copies")
		return
	}
	if card := must.Get(keyfile.Load(revoke.Out))(t).Charter.Card; string(card) != "the new card" {
		t.Errorf("the revocation publishes %q", card)
	}
}

// A sweep goes by such a backup, and removes the documents of any cell that it lacks.
func TestABackupByANodeWithAnOldViewLacksNoNewCell(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1225", "the backup succeeds without cell 1") {
		return
	}
	s := testservice.New(t, testnet.Options{Authorities: 1}, intake.Config{})
	connected, cut := context.WithCancel(t.Context())
	defer cut()
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		toMixNetwork := !strings.Contains(address, ":1500")
		if toMixNetwork && connected.Err() != nil {
			return nil, net.ErrClosed
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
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

func TestStatusFailsWhileTheServiceIsPaused(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K31", "status succeeds while nobody is served") {
		return
	}
	node := replica.NodeStatus{Up: true}
	node.Paused = "run `wick cluster finish-upgrade`"
	if printCells(io.Discard, []cellStatus{{nodes: []replica.NodeStatus{node}}}) == nil {
		t.Error("status succeeds while nobody is served")
	}
}
