//go:build linux

package upgrade

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/lab"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// patience bounds every wait, only so that a hang is reported as one.
const patience = 2 * time.Minute

func eventually(t *testing.T, what string, ok func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := ok()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

// A process is one node, which may run as either build.
type process struct {
	child.Process
	t       *testing.T
	program string
	build   build
}

func (p *process) start(b build) {
	p.build = b
	p.Path = b.program(p.program)
	must.Succeed(p.t, p.Start())
}

// stop does as the manual says, and fails the test if the node had stopped by itself.
func (p *process) stop() { p.report(p.Stop()) }

func (p *process) kill() { p.report(p.Kill()) }

func (p *process) report(err error) {
	if err != nil {
		p.t.Errorf("%s %s, of release %s: %v", p.program, p.Args, p.build.release, err)
	}
}

// A desk is an intake node, with the editors' API.
type desk struct {
	*process
	intake     intake.Config
	intakeFile string
	url        string
}

// A service is a newsroom on a small network. The first node of each of the network's tiers is a process
// too. The others run inside the test, so the network always has nodes of this release.
type service struct {
	t       *testing.T
	dir     string
	net     *testnet.Net
	address wick.Address
	desks   []*desk    // in the order of their cells
	hops    []*process // relays and a gateway
}

// run returns all that a command prints.
func (s *service) run(b build, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	return child.Run(ctx, b.program(program), args...)
}

// cluster runs one of an operator's commands, with the first node's file.
func (s *service) cluster(b build, verb string, args ...string) (string, error) {
	return s.run(b, "wick", append([]string{"cluster", verb, s.desks[0].intakeFile}, args...)...)
}

func (s *service) writeTOML(name string, value any) string {
	path := filepath.Join(s.dir, name)
	must.Succeed(s.t, os.WriteFile(path, must.Get(toml.Marshal(value))(s.t), 0o600))
	return path
}

func (s *service) newProcess(program string, args ...string) *process {
	p := &process{t: s.t, program: program, Process: child.Process{Args: args, Output: s.t.Output(), Grace: patience}}
	s.t.Cleanup(p.stop)
	return p
}

// startService has one build make the service's key and its spools, and run it.
func startService(t *testing.T, b build, cells, nodesPerCell int) *service {
	s := &service{t: t, dir: t.TempDir()}
	key := filepath.Join(s.dir, "service.key")
	said := must.Get(s.run(b, "wick", "keygen", "--service", key))(t)
	s.address = must.Get(wick.ParseAddress(regexp.MustCompile(`wick1\w+`).FindString(said)))(t)
	for cell := range cells {
		must.Get(s.run(b, "wick", "key", "cells", key, "--add", fmt.Sprint(cell)))(t)
	}
	s.net = testnet.Start(t, testnet.Options{Service: s.address, Cells: cells, Intakes: nodesPerCell})

	for tier, nodes := range s.net.Tiers[:directory.IntakeTier] {
		role := "relay"
		if tier == directory.GatewayTier {
			role = "gateway"
		}
		must.Succeed(t, nodes[0].Stop())
		h := s.newProcess("wick-node", role, s.writeTOML(fmt.Sprint("hop-", tier), nodes[0].Config))
		h.start(b)
		s.hops = append(s.hops, h)
	}
	archives := lab.StartBuckets(t)
	for i := range cells * nodesPerCell {
		d := s.layDesk(i, key, archives)
		must.Get(s.run(b, "wick", "cluster", "create", d.intakeFile))(t)
		d.start(b)
		s.desks = append(s.desks, d)
	}
	s.awaitWell(b)
	return s
}

func (s *service) layDesk(i int, key string, archives map[string]any) *desk {
	nd := s.net.Tiers[directory.IntakeTier][i]
	host, _, _ := net.SplitHostPort(nd.Address) // the network's own, so its ports are free
	cluster := func(i int) string { return fmt.Sprintf("%s:%d", host, 15000+i) }
	cfg := intake.Config{
		Identity: nd.Config.Identity, Network: nd.Config.Network, Listen: nd.Config.Listen, Log: nd.Config.Log,
		Key: key, Dir: filepath.Join(s.dir, fmt.Sprint("spool-", i)), Cluster: cluster(i), Cell: wick.Cell(nd.Cell), NoArchive: true,
	}
	for j, other := range s.net.Tiers[directory.IntakeTier] {
		if j != i && other.Cell == nd.Cell {
			cfg.Peers = append(cfg.Peers, cluster(j))
		}
	}
	listen := fmt.Sprintf("%s:%d", host, 16000+i)
	d := &desk{intake: cfg, intakeFile: s.writeTOML(fmt.Sprint("intake-", i), cfg), url: "http://" + listen}
	keys := map[string]any{"intake": d.intakeFile, "listen": listen}
	maps.Copy(keys, archives)
	d.process = s.newProcess("lanternpost-desk", "run", s.writeTOML(fmt.Sprint("desk-", i), keys))
	return d
}

// awaitWell returns the status, once that succeeds and shows every node with the release that it runs.
func (s *service) awaitWell(asker build) (status string) {
	s.t.Helper()
	eventually(s.t, "every node to serve", func() (err error) {
		status, err = s.cluster(asker, "status")
		if err != nil {
			return err
		}
		for _, d := range s.desks {
			row := regexp.QuoteMeta(d.intake.Cluster) + ` +[1-9]\d* +\d+ +` + d.build.release + ` .* serving`
			if !regexp.MustCompile(row).MatchString(status) {
				return fmt.Errorf("no row like %q in\n%s", row, status)
			}
		}
		return nil
	})
	return status
}

// swap restarts some desks as another build, at most one of each cell, and waits as an operator does.
func (s *service) swap(b build, desks ...int) {
	s.t.Helper()
	for _, i := range desks {
		s.desks[i].stop()
		s.desks[i].start(b)
	}
	s.awaitWell(b)
	s.t.Logf("%s: desks %v run the release %q", time.Now().Format(time.StampMilli), desks, b.release)
}

// swapHops restarts the network's processes as another build, and waits until the view has them again.
func (s *service) swapHops(b build) {
	for _, h := range s.hops {
		h.stop()
		h.start(b)
	}
	s.net.Await(s.t, func(v *directory.View) bool {
		for tier := range s.hops {
			if len(v.Nodes(tier)) != len(s.net.Tiers[tier]) {
				return false
			}
		}
		return true
	})
}

// expectRefusal fails the test unless a command failed, said to upgrade, and called nothing damaged.
func expectRefusal(t *testing.T, what, said string, err error) {
	t.Helper()
	toUpgrade := strings.Contains(said, "newer release") || strings.Contains(said, "Get the latest")
	alarming := regexp.MustCompile(`(?i)damaged|erase`).MatchString(strings.ReplaceAll(said, "do not erase", ""))
	if err == nil || !toUpgrade || alarming {
		t.Errorf("%s should have been refused plainly: %v, %s", what, err, said)
	}
	t.Logf("%s: %s", what, said)
}
