// Package testservice runs a service's intake nodes on a [testnet], for tests: real sockets, real
// disks and real cryptography, all in one process.
package testservice

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// Patience is long, so that only a hang fails a test on a busy machine.
const Patience = 2 * time.Minute

// Context returns a context that lasts for [Patience], or until the test ends.
func Context(t testnet.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// A Service is a network, and the intake nodes of one service on it.
type Service struct {
	Net     *testnet.Net
	Network *wick.Network // as it first was
	Address wick.Address
	Hooks   node.Hooks // for the nodes that Start starts
	Configs []intake.Config
	Nodes   []*intake.Node // nil for one that is not running

	t      testnet.T
	common intake.Config
	stops  sync.Map // each running node's context.CancelFunc
}

// New starts a network, and creates a cluster of options.Intakes nodes, or one, in each of
// options.Cells. Every node has the settings in common. It starts none of them.
func New(t testnet.T, options testnet.Options, common intake.Config) *Service {
	t.Helper()
	s := newWithoutGateways(t, options, common)
	s.Net.StartGateways(t)
	return s
}

func newWithoutGateways(t testnet.T, options testnet.Options, common intake.Config) *Service {
	t.Helper()
	dir := t.TempDir()
	common.NoArchive = true // unless a test gives it one
	common.Key = filepath.Join(dir, "service.key")
	address := must.Get(intake.NewKey(common.Key))(t)
	options.Service = address
	options.Intakes = max(options.Intakes, 1)
	s := &Service{Net: testnet.StartWithoutGateways(t, options), Address: address, t: t}
	s.Network = must.Get(wick.LoadNetwork(s.Net.NetworkFile))(t)
	s.common = common
	s.create(s.Net.Tiers[directory.IntakeTier])
	t.Cleanup(func() {
		for i := range s.Nodes {
			s.Stop(i)
		}
	})
	return s
}

// create lists whole cells in the charter, and lays out their nodes' spools.
func (s *Service) create(nodes []*testnet.Node) {
	s.t.Helper()
	first := len(s.Nodes)
	host, _, _ := net.SplitHostPort(nodes[0].Address)
	cluster := func(i int) string { return fmt.Sprintf("%s:%d", host, 15000+first+i) }
	for i, nd := range nodes {
		cfg := s.common
		cfg.Identity = nd.Config.Identity
		cfg.Network = nd.Config.Network
		cfg.Listen = nd.Config.Listen
		cfg.Log = nd.Config.Log
		cfg.Dir = filepath.Join(filepath.Dir(cfg.Key), fmt.Sprint("spool-", first+i))
		cfg.Cluster = cluster(i)
		cfg.Peers = nil
		cfg.Cell = wick.Cell(nd.Cell)
		must.Succeed(s.t, intake.ListCells(cfg.Key, intake.CellOrder{Add: []wick.Cell{cfg.Cell}}))
		for j, peer := range nodes {
			if j != i && peer.Cell == nd.Cell {
				cfg.Peers = append(cfg.Peers, cluster(j))
			}
		}
		must.Succeed(s.t, intake.Create(cfg))
		s.Configs = append(s.Configs, cfg)
		s.Nodes = append(s.Nodes, nil)
	}
}

// AddCell creates one more cell, for Start to start. The network must have real authorities.
func (s *Service) AddCell() {
	s.t.Helper()
	s.create(s.Net.AddCell(s.t))
}

// Start is New, and then starts every node.
func Start(t testnet.T, options testnet.Options, common intake.Config) *Service {
	t.Helper()
	s := New(t, options, common)
	s.Start()
	return s
}

// StartQuickly is Start for a network with no real authorities. Their probes would need the gateways.
func StartQuickly(t testnet.T, options testnet.Options, common intake.Config) *Service {
	t.Helper()
	s := newWithoutGateways(t, options, common)
	s.StartNodes(s.stopped())
	s.Net.StartGateways(t)
	s.awaitAll()
	return s
}

// Start starts, side by side, all the nodes that are not running, and waits until sources know of them.
func (s *Service) Start() {
	s.t.Helper()
	s.StartNodes(s.stopped())
	s.awaitAll()
}

func (s *Service) stopped() (which []int) {
	for i, n := range s.Nodes {
		if n == nil {
			which = append(which, i)
		}
	}
	return which
}

func (s *Service) awaitAll() {
	s.t.Helper()
	s.Net.Await(s.t, func(v *directory.View) bool { return len(v.Intakes(s.Address)) == len(s.Nodes) })
}

// StartNodes starts some nodes side by side, and waits until they serve.
func (s *Service) StartNodes(which []int) {
	s.t.Helper()
	ctx, giveUp := context.WithCancel(node.WithHooks(context.Background(), s.Hooks))
	defer time.AfterFunc(Patience, giveUp).Stop()
	var wg sync.WaitGroup
	errs := make([]error, len(s.Nodes))
	for _, i := range which {
		wg.Go(func() {
			ctx, stop := context.WithCancel(ctx)
			s.Nodes[i], errs[i] = intake.Listen(ctx, s.Configs[i])
			s.stops.Store(s.Nodes[i], stop)
		})
	}
	wg.Wait()
	must.Succeed(s.t, errors.Join(errs...))
}

// Stop stops a node, which saves nothing on its way out.
func (s *Service) Stop(i int) {
	if s.Nodes[i] != nil {
		if stop, ok := s.stops.LoadAndDelete(s.Nodes[i]); ok {
			stop.(context.CancelFunc)() // Close alone would wait for accepted streams
		}
		if err := s.Nodes[i].Close(); err != nil {
			s.t.Error(err)
		}
		s.Nodes[i] = nil
	}
}

// Source returns the settings for a new source, with the pacing that keeps a test short.
func (s *Service) Source() wick.Config {
	dir := filepath.Join(s.t.TempDir(), "source")
	return wick.Config{Network: s.Network, Pacing: wick.Fast, Proxy: wick.NoProxy, Dir: dir, Key: sha256.Sum256([]byte(dir))} // the key decides its gateways
}

// Dial opens or resumes a session, which is closed when the test ends.
func (s *Service) Dial(cfg wick.Config) (*wick.Session, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	session, err := wick.Dial(ctx, s.Address, cfg)
	if err == nil {
		s.t.Cleanup(func() { session.Close() })
	}
	return session, err
}
