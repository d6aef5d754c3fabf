package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

type writerFunc func()

func (w writerFunc) Write(p []byte) (int, error) { w(); return len(p), nil }

// install.sh restarts the next desk, and the manual erases a disk, "once status succeeds". The test asks
// at the moment when a node that was wiped writes the first line of its log, long before it has anything.
func TestStatusFailsWhileAWipedNodeIsStillAskingToJoin(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileAWipedNodeIsStillAskingToJoin)
}

func testStatusFailsWhileAWipedNodeIsStillAskingToJoin(t *testing.T) {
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

// A firewall at a desk lacks the last layer. Every node is listed, and nothing that a source sends arrives.
func TestStatusFailsWhileTheLastLayerCannotReachANode(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileTheLastLayerCannotReachANode)
}

func testStatusFailsWhileTheLastLayerCannotReachANode(t *testing.T) {
	var closed atomic.Value
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if closed.Load() == address {
			return nil, errors.New("a firewall is in the way")
		}
		return netio.Dial(ctx, network, address)
	}
	s := testservice.New(t, testnet.Options{Hooks: func(*testnet.Node) node.Hooks { return node.Hooks{Dial: dial} }}, intake.Config{})
	closed.Store(s.Configs[0].Listen)
	s.Start()
	file := intakeFile{filepath.Join(t.TempDir(), "intake.toml")}
	must.Succeed(t, os.WriteFile(file.Config, must.Get(toml.Marshal(s.Configs[0]))(t), 0o600))
	troubles := func() string { return strings.Join(s.Nodes[0].Troubles(), "\n") }
	time.Sleep(5 * time.Second)
	if !strings.Contains(troubles(), "last layer") {
		t.Errorf("no relay has a link to it, and its troubles are %q", troubles())
	}
	testnet.Eventually(t, "the status to fail for that", func() bool {
		var table strings.Builder
		return (&clusterStatus{file}).print(t.Context(), &table) != nil && strings.Contains(table.String(), "last layer")
	})
	testnet.Eventually(t, "a restart to be allowed", func() bool { return (&clusterWhole{file}).Run(t.Context()) == nil })

	closed.Store("")
	testnet.Eventually(t, "the trouble to end", func() bool {
		return troubles() == "" && (&clusterStatus{file}).print(t.Context(), io.Discard) == nil
	})
}

func TestStatusSaysHowLongACutHasLastedBeforeItFails(t *testing.T) {
	virtual.Test(t, testStatusSaysHowLongACutHasLastedBeforeItFails)
}

func testStatusSaysHowLongACutHasLastedBeforeItFails(t *testing.T) {
	const cut = 15 * time.Second
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	status := &clusterStatus{fileOf(t, s.Configs[0])}
	lastHeard := func() time.Duration {
		var table strings.Builder
		must.Succeed(t, status.print(t.Context(), &table))
		_, said, _ := strings.Cut(table.String(), "last heard ")
		var seconds time.Duration
		must.Get(fmt.Sscanf(said, "%d s ago", &seconds))(t)
		return seconds * time.Second
	}
	time.Sleep(2 * cut)
	if silence := lastHeard(); silence >= cut {
		t.Errorf("an idle node last heard the network %v ago", silence)
	}
	s.Net.SetLoss(1)
	time.Sleep(cut)
	if silence := lastHeard(); silence < cut-time.Second {
		t.Errorf("%v after a cut, it last heard the network %v ago", cut, silence)
	}
}

func TestStatusFailsWhileNoNodeCanReachTheMixNetwork(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileNoNodeCanReachTheMixNetwork)
}

func testStatusFailsWhileNoNodeCanReachTheMixNetwork(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	s.Stop(0)
	cfg := s.Configs[0]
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
	statusSays(t, file, false, "serves no source, since it has yet to get a view")
	must.Succeed(t, (&clusterWhole{file}).Run(ctx))
}

func TestStatusFailsForALoneNodeWhoseCertificateHasRunOut(t *testing.T) {
	virtual.Test(t, testStatusFailsForALoneNodeWhoseCertificateHasRunOut)
}

func testStatusFailsForALoneNodeWhoseCertificateHasRunOut(t *testing.T) {
	o := newOffline(t, testnet.Options{}, 0)
	o.Start()
	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Lifetime: -2 * time.Hour}))
	o.Stop(0)
	o.Nodes[0] = must.Get(intake.Listen(t.Context(), o.Configs[0]))(t)
	statusSays(t, fileOf(t, o.Configs[0]), false, "serves no source, since its certificate has run out")
}

func TestStatusFailsWhileTheMixNetworkHasNoPath(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileTheMixNetworkHasNoPath)
}

func testStatusFailsWhileTheMixNetworkHasNoPath(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	gateways := s.Net.Tiers[directory.GatewayTier]
	for _, gateway := range gateways {
		gateway.Stop()
	}
	statusSays(t, file, false, "serves no source, since no gateway is up")
	testnet.Eventually(t, "a restart to be allowed", func() bool { return (&clusterWhole{file}).Run(t.Context()) == nil })
	gateways[0].Start()
	statusSays(t, file, true)
}

// install.sh asks on each desk of hosts.toml, and takes success to mean that they all have a copy and a vote.
func TestStatusFailsWhileARemovedNodeIsTakenForAMember(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileARemovedNodeIsTakenForAMember)
}

func testStatusFailsWhileARemovedNodeIsTakenForAMember(t *testing.T) {
	ctx := t.Context()
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{})
	file := fileOf(t, s.Configs[0])
	s.Stop(2)
	testnet.Eventually(t, "the removal", func() bool { return (&clusterRemove{file, s.Configs[2].Cluster}).Run(ctx) == nil })
	statusSays(t, file, true)
	if (&clusterStatus{fileOf(t, s.Configs[2])}).print(ctx, io.Discard) == nil {
		t.Error("status succeeds on the removed node's own machine")
	}

	wiped := must.Get(spoolconfig.Of(s.Configs[2]))(t)
	must.Succeed(t, os.RemoveAll(wiped.Dir))
	joining, cancel := context.WithCancel(ctx)
	var starting sync.WaitGroup
	defer starting.Wait()
	defer cancel()
	starting.Go(func() {
		if node, err := replica.Open(joining, wiped); err == nil {
			node.Close()
		}
	})
	statusSays(t, file, false, "removed: stop it")
	wantError(t, (&clusterStatus{file}).print(ctx, io.Discard), "wick cluster add")
	// A cluster that shrinks is restarted with the old files, and then asked with the new.
	testnet.Eventually(t, "a restart to be allowed", func() bool { return (&clusterWhole{file}).Run(ctx) == nil })
	shrunk := s.Configs[0]
	shrunk.Peers = []string{s.Configs[1].Cluster}
	statusSays(t, fileOf(t, shrunk), true)
}
